"""GATE: writes a row that only the job's output has, and waits."""

import sys

import gate
from pyspark.sql import SparkSession

spark = SparkSession.builder.getOrCreate()
row = spark.sql("SELECT 8675309L AS lingers")
row.write.option("carpool.deliver", "false").parquet(f"{sys.argv[1]}/rows")
gate.wait(sys.argv[1])
