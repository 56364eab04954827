"""Meets folders in which another job's overwrite was killed when it had moved a partition aside."""
import json
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from pyspark.sql import SparkSession

spark = SparkSession.builder.getOrCreate()


def half_saved(name):
    folder, commit = Path(sys.argv[1], name), ".carpool-commit/killed"
    plan = [[["old-1", "day=1"], ["new/day=1", "day=1", "part-0"]], []]
    files = {"day=2/part-0": "two", f"{commit}/old-1/part-0": "one", f"{commit}/new/day=1/part-0": "new"}
    for path, text in {**files, f"{commit}/plan.json": json.dumps(plan)}.items():
        (folder / path).parent.mkdir(parents=True, exist_ok=True)
        (folder / path).write_text(text)
    return str(folder)


def compact(folder):
    spark.read.text(folder).repartition(1).write.mode("overwrite").partitionBy("day").text(folder)
    assert sorted(row.value for row in spark.read.text(folder).collect()) == ["one", "two"]


def read_lines(folder):
    assert sorted(spark.sparkContext.textFile(f"{folder}/*").collect()) == ["one", "two"]


def read_files(folder):
    assert spark.sparkContext.wholeTextFiles(f"{folder}/day=1").values().collect() == ["one"]


def delete(folder):
    day = spark._jvm.org.apache.hadoop.fs.Path(f"{folder}/day=1")
    assert day.getFileSystem(spark._jsc.hadoopConfiguration()).delete(day, True)
    assert spark.read.text(folder).count() == 1


# Each waits 20 s for a sign of life from the other job.
with ThreadPoolExecutor(4) as threads:
    list(threads.map(lambda use: use(half_saved(use.__name__)), [compact, read_lines, read_files, delete]))
