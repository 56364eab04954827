"""TABLE RESULTS BUCKETS GATE TRACES: audits a ledger as a DataFrame, with a Python function."""

import os
import sys
import time
import uuid

from pyspark.sql import SparkSession, functions as F

table, results, buckets, gate, traces = sys.argv[1:]
this_try = uuid.uuid4().hex
open(f"{traces}/tries/{this_try}.started", "w").close()


def audited(seals):
    if len(seals) != 4 or sum(seals) != 0:
        raise ValueError("UNBALANCED_PARCEL")
    return max(seals)


spark = SparkSession.builder.getOrCreate()
parcels = spark.table(table).groupBy("parcel").agg(F.collect_list("seal").alias("seals"))
top = F.max(F.udf(audited, "long")("seals")).alias("top")
tally = parcels.groupBy((F.col("parcel") % int(buckets)).alias("bucket")).agg(top, F.count("*").alias("n"))
tally.write.mode("append").saveAsTable(results)
open(f"{traces}/tries/{this_try}.appended", "w").close()

# More work, so that some faults fall between the append and the job's end.
distinct = spark.table(table).select("parcel").distinct().count()
print(spark.table(table).count(), "rows of", distinct, "parcels")

if os.path.exists(gate):
    open(gate + ".reached", "w").close()
    time.sleep(3600)
