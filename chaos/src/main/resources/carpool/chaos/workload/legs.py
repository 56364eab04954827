"""FOLDER RESULTS BUCKETS GATE TRACES: audits a ledger's lines as an RDD, with an accumulator and a cache."""

import json
import os
import sys
import time
import uuid

from pyspark.sql import SparkSession

folder, results, bucket_count, gate, traces = sys.argv[1:]
this_try = uuid.uuid4().hex
open(f"{traces}/tries/{this_try}.started", "w").close()
buckets = int(bucket_count)
spark = SparkSession.builder.getOrCreate()
lines = spark.sparkContext.accumulator(0)


class Leg:
    """A class of the script's own, which travels by value."""

    def __init__(self, line):
        lines.add(1)
        row = json.loads(line)
        self.pair = row["parcel"], row["seal"]


def audited(seals):
    seals = list(seals)
    if len(seals) != 4 or sum(seals) != 0:
        raise ValueError("UNBALANCED_PARCEL")
    return seals[0]


def in_order(a, b):
    """Its result changes with the order of the records, which P1 fixes."""
    return (31 * a + b) % (1 << 61)


legs = spark.sparkContext.textFile(folder).map(lambda line: Leg(line).pair)
parcels = legs.groupByKey().mapValues(audited).cache()
parcels.count()
counted = lines.value  # Now, since a later action may rightly count the lines again.

folds = parcels.map(lambda parcel: (parcel[0] % buckets, parcel[1])).reduceByKey(in_order)
spark.createDataFrame(folds, "bucket long, fold long").write.mode("append").saveAsTable(results)
open(f"{traces}/tries/{this_try}.appended", "w").close()

saved = spark._jvm.org.apache.hadoop.fs.Path(traces + "/saved")
saved.getFileSystem(spark._jsc.hadoopConfiguration()).delete(saved, True)
folds.map(lambda _: this_try).saveAsTextFile(saved.toString())
print(counted, "rows of", parcels.count(), "parcels")

if os.path.exists(gate):
    open(gate + ".reached", "w").close()
    time.sleep(3600)
