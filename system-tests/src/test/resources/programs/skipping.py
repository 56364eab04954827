"""FOLDER: saves Monday's random tokens and is killed. Its next try goes on with Tuesday's."""

import os
import signal
import sys
from pathlib import Path

from pyspark.sql import SparkSession, functions as F

spark, monday = SparkSession.builder.getOrCreate(), Path(sys.argv[1], "monday")
tokens = spark.range(0, 3, 1, 1).select(F.rand().cast("string").alias("token"))
if not monday.exists():
    monday.write_text(" ".join(row.token for row in tokens.collect()))
    os.kill(os.getpid(), signal.SIGKILL)
saved = monday.read_text().split()
assert len(saved) == 3, saved
print("drawn twice:", [row.token for row in tokens.collect() if row.token in saved])
