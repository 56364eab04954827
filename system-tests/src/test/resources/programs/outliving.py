"""GATES OUT: appends to a table and to a path between its actions, and stops at five gates, where its driver is lost."""

import os
import sys
from pathlib import Path

import gate
from pyspark.sql import SparkSession, functions as F

gates, out = Path(sys.argv[1]), sys.argv[2]
with (gates / "starts").open("a") as starts:
    starts.write(f"{os.getpid()}\n")
spark = SparkSession.builder.getOrCreate()
seen = spark.sparkContext.accumulator(0)
shift = spark.sparkContext.broadcast(0)


def held_at(name):
    def hold(number):
        seen.add(1)
        if number % 100 == 99:
            gate.wait(gates / name)
        return number + shift.value

    return hold


def rows(step):
    return spark.range(100 * step, 100 * step + 100, numPartitions=4)


def held_rows(step, name):
    return rows(step).select(F.udf(held_at(name), "long")("id").alias("id"))


def append_to_table(frame):
    frame.write.mode("append").saveAsTable("outlived")


def append_to_path(frame):
    frame.write.mode("append").csv(out)


def count(number):
    seen.add(1)
    return number


append_to_table(rows(0))
append_to_path(rows(0))
drawn = spark.sparkContext.parallelize(range(100), 4).map(count).map(lambda _: os.urandom(8)).cache()
first_draw = drawn.collect()
print("before", seen.value)

gate.wait(gates / "between")
print("same draw", drawn.collect() == first_draw, seen.value)
drawn.unpersist()
append_to_table(rows(1).repartition(3, "id"))
append_to_path(held_rows(1, "in-a-save"))
print("after the save", seen.value)
append_to_path(rows(2))
append_to_table(held_rows(2, "in-an-append"))
print("after the append", seen.value)
total = spark.sparkContext.parallelize(range(100), 4).map(held_at("in-an-action")).sum()
print("after the action", total, seen.value)
append_to_table(rows(3))
append_to_path(rows(3))
gate.wait(gates / "at-the-end")
