"""GATE OUT: shuffles, appends to a table and to a folder, waits, and reads them all again."""

import collections
import sys

import gate
from pyspark.sql import SparkSession, functions as F

held_at, out = sys.argv[1:]
spark = SparkSession.builder.getOrCreate()
parcels = spark.table("parcels")

# Only the first attempt has to load the files.
spark.read.text(held_at + "/closed").first()
one = spark.sparkContext.broadcast(1)
rows = spark.sparkContext.accumulator(0)
Key = collections.namedtuple("Key", "parcel")


def keyed(row):
    rows.add(1)
    return Key(row.parcel), one.value


counts = parcels.rdd.map(keyed).reduceByKey(lambda a, b: a + b)
counts.count()
words = spark.sparkContext.textFile(held_at + "/closed").flatMap(str.split).distinct()
words.count()
ten = parcels.where("id < 10").select("id", F.current_timestamp().alias("at"), F.rand().alias("lot"))
ten.write.mode("append").saveAsTable("ledger")
ten.write.mode("append").json(out)
# This operator is packed whole, and the second attempt has planned other things before it.
parcels.select("seal").mapInArrow(lambda batches: batches, "seal long").distinct().count()

gate.wait(held_at)
print(counts.values().sum(), spark.table("ledger").count(), spark.read.json(out).count())
print(rows.value, words.count())
