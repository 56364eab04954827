"""SCRIPT NAME=VALUE...: runs an SQL script whose statements end their lines, and prints its queries' rows."""

import pathlib
import sys

from pyspark.sql import SparkSession

spark = SparkSession.builder.enableHiveSupport().getOrCreate()
for assignment in sys.argv[2:]:
    spark.conf.set(*assignment.split("=", 1))
for statement in pathlib.Path(sys.argv[1]).read_text().split(";\n")[:-1]:
    for row in spark.sql(statement).collect():
        if not statement.startswith("SET"):
            print(*row, sep="\t")
