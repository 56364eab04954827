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


def table_at(folder: str, days: int) -> str:
    table = f"spark_catalog.default.{Path(folder).name}"
    spark.sql(f"CREATE TABLE {table} (value STRING, day INT) USING text PARTITIONED BY (day) LOCATION '{folder}'")
    spark.sql(f"ALTER TABLE {table} ADD " + " ".join(f"PARTITION (day={day + 1})" for day in range(days)))
    return table


def read_table(table: str) -> None:
    assert sorted(row.value for row in spark.table(table).collect()) == ["one", "two"]


def repair(table: str) -> None:
    spark.sql(f"MSCK REPAIR TABLE {table} DROP PARTITIONS")
    read_table(table)


def half_saved_table(name: str, days: int) -> str:
    table = table_at(str(Path(sys.argv[1], name)), days)
    Path(sys.argv[1], name, "day=1").rmdir()
    half_saved(name)
    return table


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
cases = [(use, half_saved(use.__name__)) for use in (compact, read_lines, read_files, delete)]
cases += [(read_table, half_saved_table("few", 2)), (read_table, half_saved_table("many", 30))]
cases += [(repair, half_saved_table("repaired", 2))]
with ThreadPoolExecutor(len(cases)) as threads:
    results = {target: threads.submit(use, target) for use, target in cases}
failures = {target: repr(result.exception()) for target, result in results.items() if result.exception()}
assert not failures, failures
