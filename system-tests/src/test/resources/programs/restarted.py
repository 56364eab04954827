"""GATE OUT: shuffles, appends to a table and to a folder, waits, and reads all three again."""

import sys

import gate
from pyspark.sql import SparkSession, functions as F

held_at, out = sys.argv[1:]
spark = SparkSession.builder.getOrCreate()
parcels = spark.table("parcels")

counts = parcels.rdd.map(lambda row: (row.parcel, 1)).reduceByKey(lambda a, b: a + b)
counts.count()
ten = parcels.where("id < 10").select("id", F.current_timestamp().alias("at"), F.rand().alias("lot"))
ten.write.saveAsTable("first_ten")
ten.write.parquet(out + ".once")
ten.write.mode("append").saveAsTable("ledger")
ten.write.mode("append").json(out)

gate.wait(held_at)
print(counts.values().sum(), spark.table("ledger").count(), spark.read.json(out).count())
