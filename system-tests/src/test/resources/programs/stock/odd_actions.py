"""FOLDER: approximate actions read the cache, corrupt records are whole lines, and errors keep their classes."""

import logging
import pathlib
import random
import sys

from pyspark import TaskContext
from pyspark.errors import PySparkException
from pyspark.sql import SparkSession, functions as F

spark = SparkSession.builder.getOrCreate()
draws = spark.sparkContext.parallelize(range(100), 2).map(lambda _: random.randrange(10**9)).cache()
print(draws.sum() == draws.sumApprox(600_000), draws.countApprox(600_000))

widened = pathlib.Path(sys.argv[1], "widened.csv")
widened.write_text("1,oslo,\n2,bergen,late\n")
print(spark.read.csv(str(widened), "id INT, depot STRING, _corrupt_record STRING").collect())
print(spark.read.csv(str(widened), "id INT, depot STRING, bad STRING", columnNameOfCorruptRecord="bad").collect())

# Every partition's task has an id of its own, though small ones run together.
ids = spark.sparkContext.parallelize(range(24), 24).map(lambda _: (TaskContext.get().taskAttemptId(), 1))
print(ids.reduceByKey(max, 2).count())

# PySpark would log each error, with its time.
logging.disable()
for column in [F.expr("1 div id"), F.udf(lambda n: 1 / n)("id")]:
    try:
        spark.range(0, 1, 1, 1).select(column).collect()
    except PySparkException as failure:
        print(type(failure).__name__, failure.getCondition())
