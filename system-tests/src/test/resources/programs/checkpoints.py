"""Checkpoints 8 MB at each of 20 steps, and drops the step before."""

import random

from pyspark.sql import SparkSession

spark = SparkSession.builder.getOrCreate()
rows = first = spark.sparkContext.range(80, numSlices=3).map(lambda key: (key, random.Random(key).randbytes(100_000)))
for _ in range(20):
    last, rows = rows, rows.map(lambda row: (row[0], row[1][::-1]))
    rows.cache().localCheckpoint()  # Without cache(), PySpark would pipeline the next step past it.
    rows.count()
    last.unpersist()
print("the same rows:", rows.collect() == first.collect())
