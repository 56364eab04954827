"""flip|cut: saves the total of its rates as a table, damages its own copy of them, and tries to drop that table and to save another."""

import contextlib
import os
import sys

from pyspark import SparkFiles
from pyspark.sql import SparkSession

how = sys.argv[1]
spark = SparkSession.builder.getOrCreate()
rates = SparkFiles.get("rates.txt")


def save(table):
    with open(rates) as file:
        total = sum(map(int, file.read()))
    spark.sql(f"SELECT {total} AS total").write.saveAsTable(table)


save(f"before_{how}")
with open(rates, "r+b") as file:
    if how == "cut":
        file.truncate(500)
    else:
        os.pwrite(file.fileno(), b"5", 500)
with contextlib.suppress(Exception):
    spark.sql(f"DROP TABLE before_{how}")
save(f"after_{how}")
