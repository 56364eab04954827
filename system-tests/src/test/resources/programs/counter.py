"""GATE VALUE: shuffles, then reads a value, adds one and overwrites it, and waits."""

import sys

import gate
from pyspark.sql import SparkSession

held_at, path = sys.argv[1:]
spark = SparkSession.builder.getOrCreate()
spark.table("parcels").select("parcel").distinct().count()
value = int(spark.read.text(path).first()[0])
spark.createDataFrame([(str(value + 1),)]).coalesce(1).write.mode("overwrite").text(path)
gate.wait(held_at)
