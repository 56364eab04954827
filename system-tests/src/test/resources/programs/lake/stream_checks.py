"""FOLDER: starts streams that a pool can run and streams that it cannot, and prints what became of each."""
import sys
from pathlib import Path

from pyspark.errors import PySparkException
from py4j.protocol import Py4JJavaError
from pyspark.sql import SparkSession

folder = Path(sys.argv[1])
(folder / "in").mkdir(parents=True)
(folder / "in/scans.json").write_text('{"kg": 1, "cm": 2}\n{"kg": 3, "cm": 4}\n')
spark = SparkSession.builder.getOrCreate()
spark.readStream.schema("kg long, cm long").json(f"{folder}/in").createOrReplaceTempView("scans")


def stream(name: str, query: str, checkpoint: str = "", ends: bool = True) -> None:
    writer = spark.sql(query).writeStream.option("checkpointLocation", checkpoint or f"{folder}/{name}")
    writer = writer.foreachBatch(lambda rows, _: print(name, sorted(row[0] for row in rows.collect())))
    try:
        (writer.trigger(availableNow=True) if ends else writer).start().awaitTermination(120)
    except (Py4JJavaError, PySparkException):
        print(name, "failed" if Path(checkpoint or folder / name).exists() else "refused")


stream("cte", "WITH heavy AS (SELECT * FROM scans WHERE kg > 1) SELECT kg FROM heavy")
stream("unpivot", "SELECT value FROM scans UNPIVOT (value FOR measure IN (kg, cm))")
stream("lateral", "SELECT value FROM scans, LATERAL explode(array(kg, cm)) AS sizes (value)")
stream("pipe", "FROM scans |> WHERE kg > 1 |> SELECT cm")
stream("distinct", "WITH sizes AS (SELECT DISTINCT kg FROM scans) SELECT * FROM sizes")
stream("endless", "SELECT kg FROM scans", ends=False)
stream("relative", "SELECT kg FROM scans", checkpoint=f"checkpoint-of-{folder.name}")
