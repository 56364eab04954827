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

if (inbox / "broken").exists():
    sys.exit("the mail server is down")
print(spark.table("days").count(), spark.read.json(out).count())
