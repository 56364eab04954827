"""Runs on a node that lacks the client's working folder."""
import sys
from pathlib import Path

from pyspark.sql import SparkSession

spark = SparkSession.builder.getOrCreate()
rows = spark.range(5, numPartitions=1)
contested = Path(sys.argv[1])


def refused(save, path, words):
    try:
        save(path)
    except Exception as refusal:
        assert words in str(refusal), refusal
    else:
        raise AssertionError(f"{path} was saved")


def overtaken(row):
    contested.mkdir(exist_ok=True)
    (contested / "part-00000").write_text("another writer\n")
    return row


refused(rows.write.mode("append").json, "history", "cannot save to history")
refused(rows.rdd.saveAsTextFile, "lines", "cannot save to lines")
refused(rows.rdd.map(overtaken).saveAsTextFile, str(contested), "already exists")
refused(rows.write.json, "invoices/monday", "cannot save to invoices/monday")
refused(rows.write.mode("overwrite").json, "bands", "carpool.deliver")
rows.write.option("carpool.deliver", "false").json("bands")

Path("report.csv").write_text("5\n")
