"""Takes a folder and files of one query each, and writes each query's rows to a subfolder."""
import sys
from pathlib import Path

from pyspark.sql import SparkSession

spark = SparkSession.builder.getOrCreate()
for script in map(Path, sys.argv[2:]):
    spark.sql(script.read_text()).write.parquet(f"{sys.argv[1]}/{script.stem}")
