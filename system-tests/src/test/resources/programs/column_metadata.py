"""Prints the metadata of a table's columns after each kind of write. Also logs a warning."""

import json

from pyspark.sql import SparkSession, functions as F

spark = SparkSession.builder.getOrCreate()
spark.conf.set("spark.sql.sources.partitionOverwriteMode", "dynamic")


def show(table):
    print(json.dumps({it.name: it.metadata for it in spark.table(table).schema}, sort_keys=True))


rows = spark.range(4).select(
    F.col("id").alias("weight", metadata={"comment": "net", "unit": "g", "range": {"max": 9}}),
    (F.col("id") % 2).alias("day", metadata={"comment": "of the scan", "key": True}),
)
rows.write.partitionBy("day").saveAsTable("noted")
show("noted")
in_kg = rows.withMetadata("weight", {"unit": "kg"})
in_kg.write.partitionBy("day").mode("append").saveAsTable("noted")
spark.sql("INSERT OVERWRITE noted VALUES (7, 1)")
spark.sql("CREATE TABLE noted_copy USING parquet AS SELECT * FROM noted")
spark.sql("TRUNCATE TABLE noted_copy")
show("noted_copy")

spark._jvm.org.apache.logging.log4j.LogManager.getLogger("com.example.Scale").warn("uncalibrated")
