"""GATE OUT: a DataFrame job whose Python function counts its rows, and waits in one of them."""

import sys

import gate
from pyspark.sql import SparkSession, Window, functions as F

held_at, out = sys.argv[1:]
spark = SparkSession.builder.master("local[2]").getOrCreate()
rows = spark.sparkContext.accumulator(0)
modulus = spark.sparkContext.broadcast(1000003)


@F.udf("long")
def remainder(row, seal):
    if row == 50_000:
        gate.wait(held_at)
    rows.add(1)
    return seal % modulus.value


position = F.row_number().over(Window.partitionBy("parcel").orderBy("id")) % 97 + 1
(
    spark.table("parcels")
    .select("id", "parcel", remainder("id", "seal").alias("seal"))
    .withColumn("position", position)
    .groupBy((F.col("parcel") % 100).alias("bucket"))
    .agg(F.count("*").alias("scans"), F.sum(F.col("seal") * F.col("position")).alias("checksum"))
    .write.parquet(out)
)
print(rows.value, "rows")
