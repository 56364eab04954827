"""CASE FOLDER: saves 3,000 rows to the folder, or in several formats below it."""

import os
import signal
import sys
import time
from pathlib import Path

from pyspark.sql import SparkSession
from pyspark.sql.functions import col, udf

case, folder = sys.argv[1:]
spark = SparkSession.builder.config("spark.sql.shuffle.partitions", 3).getOrCreate()
rows = spark.range(0, 3000, 1, 4).selectExpr("id", "concat('a:', id % 3) AS depot", "md5(string(id)) AS label")


def formats() -> None:
    rows.repartition("depot").sortWithinPartitions(col("id").desc()).write.partitionBy("depot").parquet(f"{folder}/depots")
    rows.orderBy("label").write.orc(f"{folder}/orc")
    rows.write.csv(f"{folder}/csv", compression="gzip")
    rows.write.json(f"{folder}/json")
    unnamed = rows.selectExpr("id", "IF(id % 4 < 2, NULL, '') AS depot", "id % 2 AS bay")
    unnamed.write.partitionBy("depot", "bay").parquet(f"{folder}/unnamed")
    rows.limit(0).write.parquet(f"{folder}/empty")
    rows.select("label").write.text(f"{folder}/twice")
    rows.where("id < 5").select("label").write.mode("overwrite").text(f"{folder}/twice")


def one() -> None:
    rows.repartition("depot").write.parquet(folder)


def one_replica() -> None:
    jvm = spark._jvm
    assert jvm
    jvm.org.apache.hadoop.fs.Path(folder).getFileSystem(spark._jsc.hadoopConfiguration())
    rows.write.option("dfs.replication", "1").parquet(folder)


def reserved_names() -> None:
    for name in "_stdout", "_SUCCESS":
        rows.write.parquet(f"{folder}/{name}")
    print("saved")


def one_name_twice() -> None:
    rows.select("id", (col("id") * 2).alias("id")).coalesce(1).write.csv(folder)


def kill_executor() -> None:
    process = Path("/proc/self")
    while process.joinpath("comm").read_text().strip() != "java":
        process = Path("/proc", process.joinpath("stat").read_text().rsplit(")")[-1].split()[1])
    os.kill(int(process.name), signal.SIGKILL)
    time.sleep(5)
    os._exit(1)


def lost_task() -> None:
    struck = Path(f"{folder}.struck")

    @udf("long")
    def fatal_once(n: int) -> int:
        if n == 2999 and not struck.exists():
            struck.touch()
            kill_executor()
        return n

    rows.withColumn("id", fatal_once("id")).write.parquet(folder)


def killed() -> None:
    """The first run dies while its tasks write."""
    struck, program = Path(f"{folder}.struck"), os.getpid()

    @udf("long")
    def fatal_once(n: int) -> int:
        if n == 2999 and not struck.exists():
            struck.touch()
            os.kill(program, signal.SIGKILL)
            time.sleep(5)
        return n

    rows.withColumn("id", fatal_once("id")).write.parquet(folder)


{"formats": formats, "one": one, "one-name-twice": one_name_twice, "one-replica": one_replica, "reserved-names": reserved_names, "lost-task": lost_task, "killed": killed}[case]()
