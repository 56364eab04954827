"""INBOX OUT: appends the day's rows to a table and to a folder, and then fails if it is told to."""

import pathlib
import sys

from pyspark.sql import SparkSession

inbox, out = pathlib.Path(sys.argv[1]), sys.argv[2]
spark = SparkSession.builder.getOrCreate()
day = int((inbox / "day").read_text())
rows = spark.table("parcels").where(f"id div 10 = {day}").select("id")
rows.write.mode("append").saveAsTable("days")
rows.write.mode("append").json(out)

# Each try makes these, and then appends to them.
for mode, size in (("error", 1), ("append", 2)):
    spark.range(size).write.mode(mode).saveAsTable("sizes")
    spark.range(size).write.mode(mode).json(out + ".sizes")
assert spark.table("sizes").count() == spark.read.json(out + ".sizes").count() == 3

# Each try overwrites a part of what it has appended.
spark.sql("CREATE TABLE IF NOT EXISTS halves_of_days (n INT) PARTITIONED BY (half STRING)")
spark.sql("INSERT INTO halves_of_days VALUES (1, 'am'), (2, 'pm')")
spark.sql("INSERT OVERWRITE halves_of_days PARTITION (half = 'pm') VALUES (3)")
assert sorted(row.n for row in spark.table("halves_of_days").collect()) == [1, 3]

if (inbox / "broken").exists():
    sys.exit("the mail server is down")
print(spark.table("days").count(), spark.read.json(out).count())
