"""GATE: appends ten rows, starts a process that hides from its parents, and waits."""

import os
import pathlib
import subprocess
import sys

import gate
from pyspark.sql import SparkSession, functions as F

spark = SparkSession.builder.getOrCreate()
spark.range(10).select("id", F.current_timestamp().alias("at")).write.mode("append").saveAsTable("stamps")
stray = subprocess.check_output("setsid sleep 3600 >/dev/null 2>&1 & echo $!", shell=True, env={}, text=True)
pathlib.Path(sys.argv[1], "pids").write_text(f"{os.getppid()} {os.getpid()} {stray}")
gate.wait(sys.argv[1])
