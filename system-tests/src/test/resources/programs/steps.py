"""FOLDER: runs some steps, is killed, and then says which of them its second try mapped again."""

import gc
import os
import random
import signal
import sys
import time

from pyspark.sql import SparkSession, functions as F

spark, folder = SparkSession.builder.getOrCreate(), sys.argv[1]
context = spark.sparkContext
is_first = not os.path.exists(folder + "/killed")
if is_first:
    os.mkdir(folder + "/maps")
total = context.accumulator(0)


def step(name, rows, added=0):
    """It holds its RDDs in no variable, so the garbage collector releases their stage."""

    def pairs(partition):
        open(f"{folder}/maps/{name}", "w").close()
        total.add(added)
        return ((len(repr(row)), 1) for row in partition)

    rows.mapPartitions(pairs).reduceByKey(max, 1).collect()


step("released", context.parallelize(range(9), 1))
step("accumulator", context.parallelize(range(9), 1), added=1 << 40_000_000)
step("malformed", spark.read.schema("id LONG").json(folder + "/scans.json").rdd)
sampled = spark.sql("SELECT id, rand() AS r FROM (SELECT * FROM range(0, 99, 1, 1)) TABLESAMPLE (50 PERCENT)")
step("random", sampled.withColumn("s", F.rand()).sample(0.5).rdd.sample(False, 0.5))
loaded = spark.read.schema("id LONG").csv(folder + "/ids.csv")
step("loaded", loaded.groupBy("id").sum("id").rdd.coalesce(1))
step("uuid", spark.range(0, 9, 1, 1).select(F.uuid()).rdd)

if is_first:
    for _ in range(2):
        gc.collect()
        time.sleep(1)
        context._jvm.System.gc()
    time.sleep(1)
    os.rename(folder + "/maps", folder + "/killed")
    os.mkdir(folder + "/maps")
    os.kill(os.getpid(), signal.SIGKILL)
print("mapped again:", sorted(os.listdir(folder + "/maps")))
print("counted once:", total.value == 1 << 40_000_000)

draws = []
for _ in range(2):
    random.seed(7)
    draws.append(context.parallelize(range(99), 1).sample(False, 0.5).collect())
assert draws[0] == draws[1], "a script that seeds its own generator gets the same samples"
