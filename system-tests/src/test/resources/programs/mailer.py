"""FOLDER WAYS [CARPOOL POOLDIR]: each way's foreach sends a mail, and then loses its executor once."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from pyspark import InheritableThread
from pyspark.sql import SparkSession

folder, ways = Path(sys.argv[1]), sys.argv[2].split(",")


def kill_executor() -> None:
    process = Path("/proc/self")
    while process.joinpath("comm").read_text().strip() != "java":
        process = Path("/proc", process.joinpath("stat").read_text().rsplit(")")[-1].split()[1])
    os.kill(int(process.name), signal.SIGKILL)
    time.sleep(5)
    os._exit(1)


def mail(spark: SparkSession, way: str) -> None:
    outbox = folder / way
    # PySpark sends a function of over 1 MB as a broadcast.
    attachment = os.urandom(2_000_000 if way == "large" else 1)

    def send(_: object) -> None:
        with outbox.open("a") as mails:
            print(len(attachment), file=mails)
        if len(outbox.read_text().split()) == 1:
            kill_executor()

    rows = spark.range(1, numPartitions=1)
    try:
        (rows.foreach if way == "rows" else rows.foreachPartition)(send)
        outcome = "done"
    except Exception as error:
        outcome = "failed" if "was not run again" in str(error) else str(error)[:500]
    print(way, outcome, len(outbox.read_text().split()))


def as_job() -> None:
    """In such a thread, PySpark does not name an action's call site after the action."""
    spark = SparkSession.builder.getOrCreate()
    for way in ways:
        thread = InheritableThread(target=mail, args=(spark, way))
        thread.start()
        thread.join()


def as_notebook(carpool: str, pool: str) -> None:
    from ports import reserve_port  # As a job, this file is shipped alone.

    port = str(reserve_port())
    command = [carpool, "connect", "--dir", pool, "--port", port, "--python", sys.executable]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as connect:
        assert connect.stdout
        try:
            spark = SparkSession.builder.remote(connect.stdout.readline().strip()).create()
            for way in ways:
                mail(spark, way)
            spark.stop()
        finally:
            connect.terminate()


folder.mkdir(parents=True, exist_ok=True)
if len(sys.argv) > 3:
    as_notebook(*sys.argv[3:])
else:
    as_job()
