"""GATE OUT: overwrites a folder and saves an RDD. The first try waits in the middle of that save,
and beside it a thread waits to delete both."""

import os
import shutil
import sys
import threading
import time

import gate
from pyspark.sql import SparkSession, functions as F

held_at, out = sys.argv[1:]
spark = SparkSession.builder.getOrCreate()
name = "second" if os.path.exists(held_at + "/reached") else "first"
spark.range(1000).select(F.lit(name)).write.mode("overwrite").text(out + "/frame")


def lines(partition, numbers):
    if name == "first" and partition == 0:
        gate.wait(held_at)
    return (name for _ in numbers)


def clear():
    while not os.path.exists(held_at + "/open"):
        time.sleep(0.01)
    shutil.rmtree(out)


if name == "first":
    threading.Thread(target=clear, daemon=True).start()
spark.sparkContext.range(1000, numSlices=4).mapPartitionsWithIndex(lines).saveAsTextFile(out + "/rdd")
