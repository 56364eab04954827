"""OUT: appends a row to each of 200 partition folders, and kills its JVM when the first file appears."""

import os
import signal
import sys
import threading

from pyspark.sql import SparkSession

out = sys.argv[1]
spark = SparkSession.builder.getOrCreate()
jvm = spark._jvm.java.lang.ProcessHandle.current().pid()
for day in range(200):
    os.makedirs(f"{out}/day={day}")


def kill_at_the_first_file():
    while not os.listdir(out + "/day=0"):
        pass
    os.kill(jvm, signal.SIGKILL)


killer = threading.Thread(target=kill_at_the_first_file, daemon=True)
killer.start()
spark.range(200, numPartitions=1).selectExpr("id", "id AS day").write.partitionBy("day").json(out, "append")
killer.join()
