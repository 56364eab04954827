"""Its sink leaves two logs in its working folder, of which one is too large to travel with a task's result."""

from pathlib import Path

from pyspark.sql import SparkSession
from pyspark.sql.datasource import DataSource, DataSourceWriter, WriterCommitMessage


class Writer(DataSourceWriter):
    def write(self, iterator):
        Path("client.log").write_text("sent")
        Path("trace.log").write_bytes(bytes(100 << 20))
        return WriterCommitMessage()


class Partner(DataSource):
    def writer(self, schema, overwrite):
        return Writer()


spark = SparkSession.builder.getOrCreate()
spark.dataSource.register(Partner)
spark.range(10, numPartitions=1).write.format("Partner").mode("append").save()
