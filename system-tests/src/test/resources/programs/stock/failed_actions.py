"""FOLDER: a failed action counts its finished tasks once, and a cache is filled with its reader's settings."""

import contextlib
import pathlib
import sys
import time

from pyspark import TaskContext
from pyspark.sql import SparkSession, functions as F

spark = SparkSession.builder.config("spark.sql.ansi.enabled", "false").getOrCreate()
sc = spark.sparkContext
mended = pathlib.Path(sys.argv[1], "mended")
mapped, sent = sc.accumulator(0), sc.accumulator(0)


def keyed(number):
    mapped.add(1)
    return number % 2, number


def send(part, rows):
    """The second partition fails once the first has long been sent."""
    marker = mended.with_name("sent")
    if part == 0:
        marker.touch()
    elif not mended.exists():
        while not marker.exists():
            time.sleep(0.1)
        time.sleep(0 if TaskContext.get().attemptNumber() else 15)
        raise OSError("the service refused this batch")
    sent.add(sum(1 for _ in rows))
    return [(part, 1)]


batches = sc.parallelize(range(100), 4).map(keyed).partitionBy(2).mapPartitionsWithIndex(send).partitionBy(1)
with contextlib.suppress(Exception):
    batches.count()
print(mapped.value, sent.value)
mended.touch()
print(batches.count(), mapped.value, sent.value)

texts = spark.range(1, 10, 1, 2).select(F.concat(F.lit("2026-1-"), "id", F.lit(" 10:15")).alias("text"))
days = texts.select(F.to_date("text", "yyyy-MM-dd").alias("day")).cache()
spark.conf.set("spark.sql.legacy.timeParserPolicy", "LEGACY")
print(days.collect())
spark.conf.unset("spark.sql.legacy.timeParserPolicy")
print(days.collect())
