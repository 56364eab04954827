"""FOLDER: files are read as they are now, and a frame knows which files its rows are from."""

import collections
import os
import pathlib
import sys

from pyspark.sql import SparkSession, functions as F

folder = pathlib.Path(sys.argv[1])
spark = SparkSession.builder.getOrCreate()
sc = spark.sparkContext
rates = folder / "rates.csv"


def deliver(rate, seconds):
    rates.write_text(f"oslo,{rate}\nbergen,{rate}\n")
    os.utime(rates, (seconds, seconds))


def read():
    return spark.read.csv(str(rates), "depot STRING, rate INT")


deliver(10, 1000)
frame, lines, cached = read(), sc.textFile(str(rates), 1), read().select("depot", "rate").limit(9).cache()
rows, doubled = frame.rdd, frame.selectExpr("rate * 2")
for rate, seconds in [(10, 1000), (20, 1000), (30, 2000), (4, 2000)]:
    deliver(rate, seconds)
    print(read().first(), frame.agg(F.sum("rate")).first(), doubled.collect(), cached.collect())
    print(lines.collect(), rows.map(tuple).collect())


def total():
    return read().agg(F.sum("rate"))


def planned(query):
    query._jdf.queryExecution().executedPlan()
    return query


deliver(50, 3000)
early, twin, shuffled = planned(total()), planned(total()), total().rdd
lowest, one = read().orderBy("depot").limit(1), read().limit(1)
print(lowest.collect(), one.collect())
deliver(60, 3000)
print(early.collect(), shuffled.collect(), lowest.collect(), one.collect())
deliver(70, 3000)
print(twin.collect())
deliver(50, 3000)
print(total().collect())

scans = folder / "scans"
for day, depot in enumerate(["bergen", "oslo", "tromso"]):
    (scans / f"day={day}").mkdir(parents=True)
    (scans / f"day={day}" / depot).write_text(f"{depot}\n" * 300)
spark.conf.set("spark.sql.files.minPartitionNum", 9)
text, trim = spark.read.text(str(scans)), F.udf(str.strip)
file = F.regexp_extract(F.input_file_name(), "[^/]*$", 0)
from_rdd = sc.textFile(f"{scans}/*", 1).map(lambda line: (line,)).toDF("value STRING")
for named in [
    text.select(trim("value"), file),
    text.where(trim("value") != "oslo").select("value", file),
    from_rdd.select("value", file, F.input_file_block_length()),
    text.select("value", file).union(spark.range(1).select(F.lit("none"), file)).coalesce(1),
]:
    print(sorted(collections.Counter(map(tuple, named.collect())).items()))

for listed in [text, text.where("day = 1").join(frame, F.lit(True)), text.limit(0), cached, spark.range(1)]:
    print(sorted(map(os.path.basename, listed.inputFiles())))

# Rows that are read a few partitions at a time come once each, although a file changes meanwhile.
parts = folder / "parts"
parts.mkdir()
for part in range(3):
    (parts / str(part)).write_text("".join(f"{part} {n}\n" for n in range(10**part)))


def touch_up(line):
    """It changes only rows that the queries leave out."""
    with open(parts / "0", "r+") as first:
        first.write("c")
    return line


def parts_as(column):
    return spark.read.text(str(parts)).select(column, F.input_file_name())


def summary(found):
    lines = [row[0] for row in found if row[0][0] in "12"]
    return len(lines), len(set(lines))


for change, partly in [("a", parts_as("value").cache()), ("b", parts_as("value").rdd.cache())]:
    partly.first()
    (parts / "0").write_text(f"{change} 0\n")
    print(summary(partly.collect()))
    spark.catalog.clearCache()
print(summary(parts_as(F.udf(touch_up)("value")).take(999)))
(parts / "0").write_text("d 0\n")
print(summary(parts_as(F.udf(touch_up)("value")).rdd.take(999)))

for change, rows in [("e", parts_as("value")), ("f", None)]:
    rows = rows or parts_as("value").rdd
    found: list = []
    for row in rows.toLocalIterator():
        if not found:
            (parts / "0").write_text(f"{change} 0\n")
            rows.first()
            print(summary(rows.toLocalIterator()))
        found.append(row)
    print(summary(found), [row[0] for row in rows.toLocalIterator() if row[0][0] not in "12"])

# A row has the same id and is in the same sample, whatever else a query selects or has set.
numbered = text.select("value", "day", file.alias("file"), F.monotonically_increasing_id().alias("id"))
ids = {(row.id, row.value) for row in numbered.collect()}
print(len(ids), ids == set(map(tuple, numbered.select("id", "value").collect())))
placed = numbered.select("id", "value", F.input_file_block_start(), F.input_file_block_length()).collect()
print(ids == {row[:2] for row in placed})
print(sorted(map(tuple, spark.read.text(str(parts)).select(F.input_file_block_start(), F.input_file_block_length()).distinct().collect())))
first, second = parts_as("value").randomSplit([0.5, 0.5], seed=7)
found = first.collect()
spark.conf.set("spark.sql.sources.partitionOverwriteMode", "dynamic")
print(summary(found + second.collect()))
whole = spark.read.text(str(parts)).cache()
first, second = whole.randomSplit([0.5, 0.5], seed=7)
found = first.collect()
whole.unpersist()
print(summary(found + second.collect()))

# With adaptive execution, the first row of a query that has an exchange needs the whole cache.
calls = sc.accumulator(0)
counted = F.udf(lambda n: calls.add(1) or n, "long")
spark.range(0, 8, 1, 4).repartition(4).select(counted("id")).cache().first()
print(calls.value)
spark.range(0, 8, 1, 4).select(counted("id")).cache().crossJoin(F.broadcast(spark.range(2))).first()
print(calls.value)
