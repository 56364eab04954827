"""STEP PATH: uses an object store, whose jars only the nodes have."""

import os
import signal
import sys
import threading

from pyspark.sql import SparkSession

step, path = sys.argv[1:]
spark = SparkSession.builder.getOrCreate()


def overwrite(version: str) -> None:
    rows = spark.range(30, numPartitions=1).selectExpr(f"'{version}' AS version", "id AS day")
    rows.write.partitionBy("day").option("partitionOverwriteMode", "dynamic").json(path, "overwrite")


def kill_once_a_partition_has_changed() -> None:
    jvm = spark._jvm
    assert jvm
    first = jvm.org.apache.hadoop.fs.Path(f"{path}/day=0")
    files = first.getFileSystem(spark._jsc.hadoopConfiguration())
    old = files.listStatus(first)[0].getPath()
    while files.exists(old):
        pass
    os.kill(jvm.java.lang.ProcessHandle.current().pid(), signal.SIGKILL)


if step == "tasks":
    spark.sparkContext.range(100, numSlices=6).saveAsTextFile(path)
    # With _metadata, the tasks read the files themselves.
    lines = spark.read.text(path).select("value", "_metadata.file_name").collect()
    print(sum(int(line.value) for line in lines), len({line.file_name for line in lines}))
elif step == "upgrade":
    with open(path, "ab") as jar:
        jar.write(b"another version")
    try:
        spark.sparkContext.range(1).count()
    except Exception as error:
        print(error)
elif step == "old":
    overwrite("old")
else:
    threading.Thread(target=kill_once_a_partition_has_changed).start()
    overwrite("new")
