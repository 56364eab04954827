"""Sums, groups and sorts in so little memory that each spills, and digests their order."""

import collections
import hashlib

from pyspark import shuffle
from pyspark.sql import SparkSession

spark = SparkSession.builder.config("spark.python.worker.memory", "1m").getOrCreate()
Key = collections.namedtuple("Key", "parcel nothing")
pairs = spark.table("parcels").rdd.map(lambda row: (Key(row.parcel % 9973, None), 1 / (row.id + 1)))


def summarise(records):
    records = list(records)
    digest = hashlib.sha256(repr(records).encode()).hexdigest()
    yield sum(count for count, _ in records), shuffle.DiskBytesSpilled > 0, digest


def add(left, right):
    return left[0] + right[0], left[1] + right[1]


sums = pairs.mapValues(lambda x: (1, x)).reduceByKey(add, 2).values()
groups = pairs.groupByKey(2).values().map(lambda group: (len(group), list(group)))
ordered = pairs.sortBy(lambda pair: pair[0][0], numPartitions=2).map(lambda pair: (1, pair))
for name, rdd in {"sums": sums, "groups": groups, "ordered": ordered}.items():
    counts, spilled, digests = zip(*rdd.mapPartitions(summarise).collect())
    print(name, sum(counts), "spilled" if all(spilled) else "in memory", *digests)
