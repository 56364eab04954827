"""FOLDER: caches, checkpoints and observes, and moves more than one message holds."""

import os
import sys
import uuid

from pyspark.sql import Observation, SparkSession, functions as F

spark = SparkSession.builder.getOrCreate()
sc = spark.sparkContext
calls = sc.accumulator(0)


def label(_):
    calls.add(1)
    return uuid.uuid4().hex


few = spark.table("parcels").where("id < 100").select("id")
labelled = few.withColumn("label", F.udf(label).asNondeterministic()("id"))
sc.setCheckpointDir(sys.argv[1])
for keep in ("localCheckpoint", "checkpoint", "cache"):
    calls.value = 0
    kept = getattr(labelled.alias("labelled"), keep)()
    assert kept.alias("a").join(kept.alias("b"), "label").count() == 100
    assert calls.value == 100, (keep, calls.value)
kept.unpersist().select("label").collect()
assert calls.value == 200

calls.value = 0
labels = few.rdd.map(label).cache()
assert labels.union(labels).distinct().count() == 100 and labels.count() == calls.value == 100
assert labels.cache().count() == calls.value == 100
assert labels.unpersist().cache().count() == 100 and calls.value == 200

seen = Observation()
observed = few.observe(seen, F.count("*").alias("rows"), F.size(F.collect_set("id")).alias("ids"))
observed.groupBy(F.col("id") % 2).count().toDF("odd", "n").write.saveAsTable("halves")
assert seen.get == {"rows": 100, "ids": 100}, seen.get

seen = Observation()
twice = labelled.observe(seen, F.count("*").alias("rows")).repartition(2)
assert len(set(twice.union(twice).collect())) == 100 and seen.get == {"rows": 100}, seen.get

tagged = spark.table("halves").select(F.udf(label).asNondeterministic()("odd").alias("label")).cache()
assert tagged.distinct().count() == 2
spark.table("halves").write.mode("append").saveAsTable("halves")
drawn = sorted(tagged.collect())
assert len(drawn) == 4 and sorted(tagged.distinct().collect()) == drawn
assert tagged.storageLevel.useMemory
assert sorted(tagged.unpersist().distinct().collect()) != drawn

noise = os.urandom(100 << 20)
shared = sc.broadcast(noise)
halves = sc.parallelize([0, 1], 2).map(lambda half: shared.value[half::2]).collect()
assert halves == [noise[0::2], noise[1::2]]
print("done")
