"""Reads its properties in tasks. It is killed at its end unless the file that it is given exists."""

import os
import signal
import sys

from pyspark import TaskContext
from pyspark.sql import SparkSession, functions as F

spark = (
    SparkSession.builder.master("yarn")
    .config("spark.executor.memory", "64g")
    .config("spark.sql.adaptive.enabled", "true")
    .config("spark.serializer", "org.apache.spark.serializer.KryoSerializer")
    .config("spark.executorEnv.REGION", "north")
    .getOrCreate()
)
sc = spark.sparkContext


def seen(key):
    return TaskContext.get().getLocalProperty(key)


sc.setJobGroup("billing", "the same in each try")
spark.addTag("nightly")
depots = spark.table("events").groupBy(F.udf(lambda _: seen("depot"))("id").alias("depot"))
for depot in ["oslo", "bergen"]:
    sc.setLocalProperty("depot", depot)
    print(*depots.count().collect()[0])

numbers = sc.parallelize(range(6), 2)
pairs = numbers.map(lambda _: (seen("depot"), 1)).reduceByKey(lambda a, b: a + b)
print(pairs.map(lambda pair: (*pair, seen("spark.jobGroup.id"))).collect())
sc.setLocalProperty("depot", None)
print(numbers.map(lambda _: seen("depot")).first())
print(spark.range(1).select(F.udf(lambda _: os.environ["REGION"])("id")).first()[0])
print(spark.sql("SELECT string(timestamp_seconds(0))").first()[0])
sc.setJobGroup("retried" if os.path.exists(sys.argv[1]) else "first", "another group in each try")
print(*numbers.map(lambda _: seen("spark.jobGroup.id")).distinct(1).collect())
if not os.path.exists(sys.argv[1]):
    os.kill(os.getpid(), signal.SIGKILL)  # After a failure of its own, its functions would run again.
