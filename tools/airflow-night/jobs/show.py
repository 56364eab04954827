"""Prints the rows of these tables, sorted."""

import sys
from pathlib import Path

from pyspark.sql import SparkSession

spark = SparkSession.builder.master("local[2]").config("spark.ui.enabled", "false").getOrCreate()
for table in map(Path, sys.argv[1:]):
    frame = spark.read.load(str(table), "orc" if table.name == "scans" else "parquet")
    print(*sorted(f"{table.name} {row}" for row in frame.collect()), sep="\n")
