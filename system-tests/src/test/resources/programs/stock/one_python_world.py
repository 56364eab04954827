"""A script and its functions agree about the time zone and about the script's own file."""

import copy
import glob
import os
import time
from datetime import datetime

from pyspark.sql import SparkSession, functions as F

NOON = datetime(2027, 1, 4, 12)
spark = SparkSession.builder.getOrCreate()


def own_files(_):
    os.chdir("/")
    return len(glob.glob(os.path.dirname(__file__) + "/one_python_*.py"))


def show_noon(session):
    frame = session.createDataFrame([(NOON,)], "at timestamp")
    for _ in range(2):
        print(frame.select("at", F.udf(lambda at: str(at))("at")).first()[:])
        session.sql("SELECT 1")


print(spark.sparkContext.parallelize(range(4), 4).map(own_files).collect(), copy.deepcopy(__file__) == __file__)
print(os.path.basename(spark.createDataFrame([(__file__,)], "source string").first().source))

other = spark.newSession()
other.conf.set("spark.sql.session.timeZone", "Asia/Tokyo")
show_noon(other)

os.environ["TZ"] = "Asia/Tokyo"
time.tzset()
del os.environ["TZ"]
time.tzset()
print("TZ" in os.environ)
show_noon(spark)

# The times of an RDD stay as they are when the session's zone changes, and the script keeps its own.
for is_cached in (False, True):
    spark.stop()
    spark = SparkSession.builder.config("spark.sql.session.timeZone", "UTC").getOrCreate()
    listed = spark.createDataFrame([(NOON,)], "at timestamp")
    shuffled = listed.rdd.map(tuple).distinct(1)
    if is_cached:
        shuffled.cache().count()
    frames = [] if is_cached else [spark.sparkContext.parallelize([(NOON,)], 1).toDF("at timestamp")]
    os.environ["TZ"] = "UTC"
    spark.conf.set("spark.sql.session.timeZone", "Asia/Tokyo")
    frames.append(shuffled.toDF("at timestamp"))
    print([listed.join(frame, "at").count() for frame in frames], shuffled.first() == listed.first())
