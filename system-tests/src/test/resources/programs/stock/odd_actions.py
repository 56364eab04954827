"""FOLDER: approximate actions read the cache, and a column for corrupt records gets whole lines."""

import pathlib
import random
import sys

from pyspark.sql import SparkSession

spark = SparkSession.builder.getOrCreate()
draws = spark.sparkContext.parallelize(range(100), 2).map(lambda _: random.randrange(10**9)).cache()
print(draws.sum() == draws.sumApprox(600_000), draws.countApprox(600_000))

widened = pathlib.Path(sys.argv[1], "widened.csv")
widened.write_text("1,oslo,\n2,bergen,late\n")
print(spark.read.csv(str(widened), "id INT, depot STRING, _corrupt_record STRING").collect())
print(spark.read.csv(str(widened), "id INT, depot STRING, bad STRING", columnNameOfCorruptRecord="bad").collect())
