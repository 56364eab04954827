"""HOLDS: waits for the test wherever PySpark has a socket open."""

import sys

from holds import hold
from pyspark.sql import SparkSession

folder = sys.argv[1]
spark = SparkSession.builder.getOrCreate()
seen = spark.sparkContext.accumulator(0)


def work(rows):
    hold(folder)
    for row in rows:
        seen.add(1)
        yield row


numbers = spark.sparkContext.parallelize(range(100), 1).mapPartitions(work)
print(sum(numbers.collect()), seen.value)
# A server for results, which waits for its one caller.
waiting = spark.range(3)._jdf.collectToPython()
hold(folder)
