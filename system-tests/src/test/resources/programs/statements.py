"""STATEMENT...: runs SQL, and prints a line for each statement that has rows or is refused."""

import sys

from pyspark.sql import SparkSession

spark = SparkSession.builder.getOrCreate()
for statement in sys.argv[1:]:
    try:
        rows = spark.sql(statement).collect()
    except Exception as refusal:
        print(f"{statement}: {refusal}", file=sys.stderr)
        print("refused")
        continue
    if statement.startswith(("SELECT", "SHOW")):
        print(" ".join(sorted(":".join(map(str, row)) for row in rows)) or "no rows")
