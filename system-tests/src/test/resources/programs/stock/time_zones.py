"""Python sees times in the session's zone. Stock Spark needs its machine to be in that zone too."""

import datetime
import os
import time

from pyspark.sql import SparkSession, functions as F

ZONE = "spark.sql.session.timeZone"
IS_STOCK = "PYSPARK_SUBMIT_ARGS" in os.environ


def show(spark, machine_zone):
    if IS_STOCK:
        os.environ["TZ"] = spark.sparkContext.environment["TZ"] = machine_zone
        time.tzset()
    scans = spark.sql("SELECT TIMESTAMP '2027-01-05 00:30:00' AS time")
    print(scans.select(F.udf(lambda at: str(at))("time")).first()[0], scans.first().time)
    print(scans.rdd.map(lambda row: str(row.time)).collect())
    print(scans.where(F.col("time") == datetime.datetime(2027, 1, 5, 0, 30)).count())
    made = spark.createDataFrame([(datetime.datetime(2027, 7, 1, 23, 0),)], "time timestamp")
    print(made.select(F.col("time").cast("string")).first()[0])


spark = SparkSession.builder.getOrCreate()
show(spark, "UTC")
spark = SparkSession.builder.config(ZONE, "Europe/Oslo").getOrCreate()
show(spark, "Europe/Oslo")
spark.conf.set(ZONE, "GMT+05:30")
show(spark, "Asia/Kolkata")
spark.sql("SET TIME ZONE '-09:00'")
show(spark, "Etc/GMT+9")

# A script keeps the zone that it has chosen itself, even the one that it had already.
as_text = F.udf(lambda at: str(at))
if IS_STOCK:
    spark.sparkContext.environment["TZ"] = "UTC"
column = as_text("time")
spark.conf.set(ZONE, "UTC")
os.environ["TZ"] = "UTC"
time.tzset()
spark.conf.set(ZONE, "Europe/Oslo")
print(spark.sql("SELECT TIMESTAMP '2027-01-05 00:30:00' AS time").first().time)

# Its functions are in that zone too, even one that it has used before.
late = spark.createDataFrame([(datetime.datetime(2027, 1, 5, 23, 30),)], "time timestamp")
print(late.select(column).first()[0], late.rdd.map(lambda row: str(row.time)).collect())
