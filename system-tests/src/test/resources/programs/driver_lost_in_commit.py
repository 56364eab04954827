"""OUT: kills its driver and itself in the middle of a commit. Its next try prints whether it finds a part of that save."""

import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

from pyspark.sql import SparkSession

DAYS = 200
out = Path(sys.argv[1])
if out.exists():
    print("half saved:", len(list(out.glob("day=*/part-*"))) not in (0, DAYS))
    sys.exit()

spark = SparkSession.builder.getOrCreate()
jvm = spark._jvm.java.lang.ProcessHandle.current().pid()
driver = int(subprocess.check_output(["pgrep", "-g", "0", "-f", "carpool.spark.DriverMain"]))
for day in range(DAYS):
    (out / f"day={day}").mkdir(parents=True)


def kill_at_the_first_file() -> None:
    while not os.listdir(out / "day=0"):
        pass
    os.kill(jvm, signal.SIGSTOP)
    os.kill(driver, signal.SIGKILL)
    os.kill(jvm, signal.SIGKILL)


killer = threading.Thread(target=kill_at_the_first_file, daemon=True)
killer.start()
spark.range(DAYS, numPartitions=1).selectExpr("id", "id AS day").write.partitionBy("day").json(str(out), "append")
killer.join()
