"""Appends to a table. The first try waits for the second, so if it outlives its kill, the rows are doubled."""

import os
import sys
import time
from pathlib import Path

from pyspark.sql import SparkSession

lake, _, name = sys.argv[1:4]
spark = SparkSession.builder.getOrCreate()
tries = Path(lake, f"tries_{name}")
with tries.open("a") as file:
    file.write("x")
parent = os.getppid()
while tries.read_text() == "x" and os.getppid() == parent:
    time.sleep(0.2)
spark.read.orc(f"{lake}/scans").groupBy("depot").sum("grams").write.mode("append").parquet(f"{lake}/ledger_{name}")
