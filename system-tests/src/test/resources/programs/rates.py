"""FOLDER: prices parcels by a rate in a file, fills a sink from its tasks, and meets the fate in a file."""

import os
import pathlib
import shutil
import signal
import sys
import time

from pyspark.sql import SparkSession, functions as F

folder = pathlib.Path(sys.argv[1])
sink = folder / "sink"
(folder / "pid").write_text(str(os.getpid()))
with open(folder / "tries", "a") as tries:
    tries.write("started\n")

spark = SparkSession.builder.getOrCreate()
parcels = spark.table("parcels")
parcels.select("seal").distinct().count()
rate = F.udf(lambda _: int((folder / "rate").read_text()), "int")
print([row.rate for row in parcels.select(rate("id").alias("rate")).distinct().collect()])


def send(rows):
    (number,) = next(rows)
    if number == 7 and (folder / "fate").read_text() == "killed":
        pid = int((folder / "pid").read_text())
        time.sleep(3)  # The other tasks finish meanwhile.
        os.kill(pid, signal.SIGKILL)
        time.sleep(3)
        raise RuntimeError("its program was killed")
    (sink / str(number)).touch()


shutil.rmtree(sink, ignore_errors=True)
sink.mkdir()
spark.range(8, numPartitions=8).foreachPartition(send)
if (folder / "fate").read_text() == "fails":
    print("the rate is wrong", file=sys.stderr)
    sys.exit(os.EX_TEMPFAIL)  # The pool's own code ends with this status too, after a fault.
