"""OUT: its tasks write straight to a sink, as with JDBC. Some throw, and one kills its executor."""

import os
import pathlib
import signal
import sys
import tempfile
import time

from pyspark.sql import SparkSession
from pyspark.sql.datasource import DataSource, DataSourceWriter, WriterCommitMessage

out = pathlib.Path(sys.argv[1])
spark = SparkSession.builder.getOrCreate()


def is_first_time(sink):
    marker = out / f"{sink}.struck"
    if marker.exists():
        return False
    marker.touch()
    return True


def kill_executor():
    process = pathlib.Path("/proc/self")
    while process.joinpath("comm").read_text().strip() != "java":
        process = pathlib.Path("/proc", process.joinpath("stat").read_text().rsplit(")")[-1].split()[1])
    os.kill(int(process.name), signal.SIGKILL)
    time.sleep(5)
    os._exit(1)


def insert(sink, rows):
    ids = [row.id for row in rows]
    (out / sink).mkdir(parents=True, exist_ok=True)
    if 39 in ids and is_first_time(sink):
        raise RuntimeError("the database was busy")
    with tempfile.NamedTemporaryFile("w", prefix="part-", dir=out / sink, delete=False) as file:
        file.writelines(f"{n}\n" for n in ids)
    if sink == "lost" and is_first_time(sink):
        kill_executor()


class Lines(DataSource):
    def writer(self, schema, overwrite):
        return LinesWriter(self.options["sink"])


class LinesWriter(DataSourceWriter):
    def __init__(self, sink):
        self.sink = sink

    def write(self, iterator):
        insert(self.sink, iterator)
        return WriterCommitMessage()


spark.dataSource.register(Lines)
rows = spark.range(40, numPartitions=10)
rows.foreachPartition(lambda partition: insert("foreach", partition))
rows.rdd.mapPartitions(lambda partition: [insert("mapped", partition)]).count()
rows.write.format("Lines").option("sink", "retried").mode("append").save()
spark.range(1, numPartitions=1).write.format("Lines").option("sink", "lost").mode("append").save()
