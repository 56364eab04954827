"""FOLDER WORD...: each word is NAME=VALUE, a script of the folder to run, or "show", which prints all of ${db}."""

import pathlib
import sys

from pyspark.sql import SparkSession

root = SparkSession.builder.config("spark.sql.shuffle.partitions", 2).enableHiveSupport().getOrCreate()
variables: dict[str, str] = {}
for word in sys.argv[2:]:
    spark = root.newSession()
    if "=" in word:
        variables[word.split("=")[0]] = word.split("=")[1]
    elif word == "show":
        spark.sql(f"USE {variables['db']}")
        for name in sorted(table.tableName for table in spark.sql("SHOW TABLES").collect()):
            columns = [tuple(column) for column in spark.sql(f"DESCRIBE {name}").collect()]
            print(name, columns)
            if "# Partition Information" in (column[0] for column in columns):
                print(name, spark.sql(f"SHOW PARTITIONS {name}").collect())
            for row in sorted(map(ascii, spark.table(name).collect())):
                print(name, row)
    else:
        for variable, value in variables.items():
            spark.conf.set(variable, value)
        for statement in pathlib.Path(sys.argv[1], word).read_text("utf-8").split(";\n")[:-1]:
            spark.sql(statement)
