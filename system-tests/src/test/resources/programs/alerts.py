"""FOLDER CASE...: prints how often a function was called for one row, at most, in each of those queries."""

import collections
import pathlib
import sys
import time

from pyspark.sql import DataFrame, SparkSession, Window, functions as F

folder = pathlib.Path(sys.argv[1])
folder.mkdir()
spark = SparkSession.builder.config("spark.sql.autoBroadcastJoinThreshold", "-1").getOrCreate()
scans = spark.table("scans")


def alerted(case: str) -> DataFrame:
    def alert(number: int) -> int:
        if number % 100 == 0:
            with open(folder / case, "a") as outbox:
                outbox.write(f"{number}\n")
        if case == "late" and number == 0:
            time.sleep(15)
        return number

    return scans.withColumn("sent", F.udf(alert, "long")("id"))


QUERIES = {
    "grouped": lambda rows: rows.groupBy("seal").agg(F.max("sent")),
    "late": lambda rows: rows.groupBy("truck").agg(F.max("sent")),
    "sorted": lambda rows: rows.where("sent >= 0").select("id").orderBy(F.desc("id")),
    "joined": lambda rows: rows.select(F.coalesce("sent", F.lit(0)).alias("id")).join(scans.select("id"), "id"),
    "ranked": lambda rows: rows.withColumn("n", F.sum("sent").over(Window.partitionBy("seal"))),
}
for name in sys.argv[2:]:
    QUERIES[name](alerted(name)).write.option("carpool.deliver", "false").parquet(name)
    calls = collections.Counter((folder / name).read_text().split())
    print(name, len(calls), max(calls.values()))
