"""GATE WATERMARK: appends the ten ids from the watermark on, moves the watermark, and waits."""

import pathlib
import sys

import gate
from pyspark import SparkFiles
from pyspark.sql import SparkSession, functions as F

held_at, watermark = sys.argv[1], pathlib.Path(sys.argv[2])
spark = SparkSession.builder.getOrCreate()
spark.sparkContext.addFile(str(watermark))


@F.udf("boolean")
def is_new(n):
    start = int(pathlib.Path(SparkFiles.get("watermark")).read_text())
    return start <= n < start + 10


spark.range(100).where(is_new("id")).write.mode("append").saveAsTable("increments")
moved = watermark.with_suffix(".new")
moved.write_text(str(int(watermark.read_text()) + 10))
moved.replace(watermark)
gate.wait(held_at)
