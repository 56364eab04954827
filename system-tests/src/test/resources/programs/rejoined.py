"""GATE: appends ten rows that hold the time, so that no two tries write the same ones, and waits."""

import sys

import gate
from pyspark.sql import SparkSession, functions as F

spark = SparkSession.builder.getOrCreate()
spark.range(10).select("id", F.current_timestamp().alias("at")).write.mode("append").saveAsTable("arrivals")
gate.wait(sys.argv[1])
