"""Uses a shipped module, a shipped file, and pandas from the packed environment."""

import json
import sys
from pathlib import Path

import pandas
import rules
from pyspark import SparkFiles
from pyspark.sql import SparkSession, functions

lake = sys.argv[1]
spark = SparkSession.builder.getOrCreate()
limit = json.loads(Path(SparkFiles.get("limits.json")).read_text())["heavy"]


@functions.pandas_udf("string")
def label(grams: pandas.Series, at: pandas.Series) -> pandas.Series:
    return grams.map(lambda it: rules.band(it, limit)) + at.dt.strftime(" %d %H")


scans = spark.read.orc(f"{lake}/scans")
scans.groupBy("depot", label("grams", "at").alias("band")).count().write.mode("overwrite").parquet(f"{lake}/bands")
