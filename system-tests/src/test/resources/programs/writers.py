"""OUT FATE: writes in every way that Carpool can see, and then fails if FATE says so."""

import os
import sys

from pyspark.sql import SparkSession
from pyspark.sql.datasource import DataSource, DataSourceWriter, WriterCommitMessage

out, fate = sys.argv[1:]
spark = SparkSession.builder.getOrCreate()
rows = spark.createDataFrame([(1, "mon"), (2, "tue")], "n int, day string")
hadoop = spark._jvm.org.apache.hadoop
files = hadoop.fs.Path(out).getFileSystem(hadoop.conf.Configuration())

# None of this is a write.
rows.createTempView("two_rows")
for statement in ("CACHE TABLE two_rows", "SHOW TABLES", "DECLARE v = 1", "SET VAR v = 2", "SET a = b"):
    spark.sql(statement).collect()
rows.write.format("noop").mode("append").save()
spark.sparkContext.setCheckpointDir(out + "/checkpoints")
try:
    spark.sparkContext.parallelize([0]).map(lambda n: 1 / n).saveAsTextFile(out + "/never")
except Exception:
    assert not files.exists(hadoop.fs.Path(out + "/never"))

spark.sql("CREATE OR REPLACE TABLE scratch AS SELECT * FROM two_rows")
spark.sql("INSERT INTO scratch VALUES (3, 'wed')")
rows.writeTo("scratch").append()
spark.sql("DROP TABLE scratch")

days = out + "/days"
rows.write.partitionBy("day").mode("overwrite").parquet(days)
monday = spark.createDataFrame([(5, "mon")], rows.schema)
monday.write.partitionBy("day").mode("overwrite").option("partitionOverwriteMode", "dynamic").parquet(days)
monday.write.partitionBy("day").mode("append").parquet(days)
assert sorted(map(tuple, spark.read.parquet(days).collect())) == [(2, "tue"), (5, "mon"), (5, "mon")]

files.delete(hadoop.fs.Path(out + "/pairs"), True)
text_format = "org.apache.hadoop.mapreduce.lib.output.TextOutputFormat"
rows.rdd.map(tuple).saveAsNewAPIHadoopFile(out + "/pairs", text_format)
assert sorted(spark.sparkContext.textFile(out + "/pairs").collect()) == ["1\tmon", "2\ttue"]
lazy_format = "org.apache.hadoop.mapreduce.lib.output.LazyOutputFormat"
lazily = {"mapreduce.output.lazyoutputformat.outputformat": text_format}
rows.rdd.map(tuple).saveAsNewAPIHadoopFile(out + "/lazy", lazy_format, conf=lazily)
assert spark.sparkContext.textFile(out + "/lazy").count() == 2

files.createFile(hadoop.fs.Path(out + "/draft")).build().close()
files.rename(hadoop.fs.Path(out + "/draft"), hadoop.fs.Path(out + "/final"))
hadoop.fs.FileContext.getFileContext().delete(files.makeQualified(hadoop.fs.Path(out + "/final")), False)
left_open = files.create(hadoop.fs.Path(out + "/open"))


class Mail(DataSource):
    def writer(self, schema, overwrite):
        return MailWriter()


class MailWriter(DataSourceWriter):
    def write(self, iterator):
        return WriterCommitMessage()


spark.dataSource.register(Mail)
rows.write.format("Mail").mode("append").save()

if os.path.exists(fate):
    spark.sql("CREATE TABLE spark_catalog.default.outbox (n INT) USING Mail")
    try:
        spark.sql("CREATE TABLE IF NOT EXISTS outbox (n INT)")
        sys.exit("two tables have one name")
    except Exception as refusal:
        assert "spark_catalog.default.outbox" in str(refusal)
    spark.sql("FROM two_rows" + " INSERT INTO spark_catalog.default.outbox SELECT n" * 2)
    rows.write.jdbc("jdbc:none://host?password=hunter2", "invoices")
