"""TABLE RESULTS BUCKETS GATE: audits a ledger as a DataFrame, with a Python function."""

import os
import sys
import time

from pyspark.sql import SparkSession, functions as F

table, results, buckets, gate = sys.argv[1:]


def audited(seals):
    if len(seals) != 4 or sum(seals) != 0:
        raise ValueError("UNBALANCED_PARCEL")
    return max(seals)


spark = SparkSession.builder.getOrCreate()
parcels = spark.table(table).groupBy("parcel").agg(F.collect_list("seal").alias("seals"))
top = F.max(F.udf(audited, "long")("seals")).alias("top")
tally = parcels.groupBy((F.col("parcel") % int(buckets)).alias("bucket")).agg(top, F.count("*").alias("n"))
tally.write.mode("append").saveAsTable(results)

# More work, so that some faults fall between the append and the job's end.
distinct = spark.table(table).select("parcel").distinct().count()
print(spark.table(table).count(), "rows of", distinct, "parcels")

if os.path.exists(gate):
    open(gate + ".reached", "w").close()
    time.sleep(3600)
