"""Cancels a write by its job group, and then a query by its tag while its first stage runs."""
import os
import sys
import time
from pathlib import Path

from pyspark import InheritableThread
from pyspark.sql import SparkSession, functions as F

spark, folder = SparkSession.builder.getOrCreate(), Path(sys.argv[1])
sc = spark.sparkContext


def until(what, condition):
    deadline = time.monotonic() + 90
    while not condition():
        assert time.monotonic() < deadline, f"waited in vain for {what}"
        time.sleep(0.1)


def rows_behind_gate(name):
    @F.udf("long")
    def parity(n):
        while not (folder / "open").exists():
            (folder / f"{name}.{os.getpid()}").touch()
            time.sleep(0.1)
        return n % 2

    return spark.range(0, 4, 1, 1).select(parity("id").alias("parity"))


def cancel_midway(name, action, cancel):
    def run():
        sc.setJobGroup(name, name)
        sc.addJobTag(name)
        try:
            action()
        except Exception as failure:
            print(name, "was cancelled" if "cancelled" in str(failure) else failure)

    def workers():
        return [Path("/proc", file.suffix[1:]) for file in folder.glob(f"{name}.*")]

    thread = InheritableThread(target=run, daemon=True)
    thread.start()
    until("the function to be called", workers)
    until("the job to be listed", lambda: sc.statusTracker().getJobIdsForGroup(name))
    cancel(name)
    until("the action to end", lambda: not thread.is_alive())
    until("the function to stop", lambda: not any(worker.exists() for worker in workers()))


cancel_midway("write", lambda: rows_behind_gate("write").write.parquet(f"{folder}/export"), sc.cancelJobGroup)
counts = rows_behind_gate("shuffle").groupBy("parity").count()
cancel_midway("shuffle", counts.collect, sc.cancelJobsWithTag)
(folder / "open").touch()
print(sorted(map(tuple, counts.collect())))
