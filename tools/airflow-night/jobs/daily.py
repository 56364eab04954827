"""Counts by the local date, in SQL and in Python."""

import sys

from pyspark.sql import SparkSession, functions

lake = sys.argv[1]
spark = SparkSession.builder.getOrCreate()
hour = functions.udf(lambda at: at.hour, "int")
scans = spark.read.orc(f"{lake}/scans")
counts = scans.groupBy(functions.to_date("at").alias("day"), hour("at").alias("hour")).count()
counts.write.mode("overwrite").partitionBy("day").parquet(f"{lake}/daily")
counts.orderBy("day", "hour").show(3)
