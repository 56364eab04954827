"""WAREHOUSE: writes to an Iceberg table twice. Each time, a task's executor is killed after it has been given rows."""

import os
import signal
import sys
import time
from pathlib import Path

from pyspark.sql import DataFrame, SparkSession
from pyspark.sql.functions import udf

warehouse = Path(sys.argv[1])
spark = SparkSession.builder.config("spark.sql.catalog.ice.warehouse", str(warehouse)).getOrCreate()


def kill_executor() -> None:
    process = Path("/proc/self")
    while process.joinpath("comm").read_text().strip() != "java":
        process = Path("/proc", process.joinpath("stat").read_text().rsplit(")")[-1].split()[1])
    os.kill(int(process.name), signal.SIGKILL)
    time.sleep(5)
    os._exit(1)


def rows(write: str, first: int) -> DataFrame:
    @udf("long")
    def fatal_once(n: int) -> int:
        if n == first + 3999 and not (warehouse / write).exists():
            (warehouse / write).touch()
            kill_executor()
        return n

    return spark.range(first, first + 4000, 1, 4).select(fatal_once("id").alias("id"))


def show(write: str) -> None:
    outcome = "lost a task:" if (warehouse / write).exists() else "lost nothing:"
    print(write, outcome, *spark.sql("SELECT count(id), count(DISTINCT id) FROM ice.d.numbers").collect()[0])


warehouse.mkdir()
rows("create", 0).writeTo("ice.d.numbers").create()
show("create")
rows("append", 4000).writeTo("ice.d.numbers").append()
show("append")
