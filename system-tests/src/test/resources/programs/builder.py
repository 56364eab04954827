"""JAR FILES OUT: a session's usual settings. One that could change rows must be refused."""

import sys

from pyspark import SparkFiles
from pyspark.sql import SparkSession

jar, files, out = sys.argv[1:]
try:
    SparkSession.builder.config("spark.executor.extraJavaOptions", "-Xss4m -Drate=2").getOrCreate()
    sys.exit("a system property was accepted")
except Exception as refusal:
    assert "cannot set spark.executor.extraJavaOptions" in str(refusal), refusal

spark = (
    SparkSession.builder.config("spark.jars", jar)
    .config("spark.files", files)
    .config("spark.app.env", "prod")
    .config("spark.executor.extraJavaOptions", "-XX:+UseG1GC -Xss4m")
    .config("spark.executor.logs.rolling.strategy", "time")
    .config("spark.python.worker.faulthandler.enabled", "true")
    .config(
        "spark.sql.sources.commitProtocolClass",
        "org.apache.spark.sql.execution.datasources.SQLHadoopMapReduceCommitProtocol",
    )
    .getOrCreate()
)
print(spark.conf.get("spark.app.env"))
names = spark.sparkContext.parallelize(["rates.txt", "hubs.txt"])
print(names.map(lambda name: open(SparkFiles.get(name)).read()).collect())
spark.range(3).write.parquet(out)
print(spark.read.parquet(out).count())
