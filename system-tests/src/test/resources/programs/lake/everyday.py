"""SCRIPT FOLDER: runs a script's statements, then the DataFrame API and Iceberg, and prints all rows."""

import pathlib
import sys

from pyspark.sql import SparkSession

script, files = sys.argv[1:]
spark = SparkSession.builder.enableHiveSupport().config("files", files).getOrCreate()


def run(statement: str) -> None:
    print(statement, [tuple(row) for row in spark.sql(statement).collect()])


for statement in pathlib.Path(script).read_text().split(";\n")[:-1]:
    run(statement.strip())

days = spark.table("orders").groupBy("day").count().select("count", "day")
days.write.partitionBy("day").saveAsTable("days")
days.where("day = 'd1'").write.mode("append").partitionBy("day").saveAsTable("days")
days.where("day = 'd2'").selectExpr("-1", "day").write.insertInto("days", overwrite=True)
days.write.mode("overwrite").saveAsTable("early")
run("SELECT * FROM days UNION ALL SELECT * FROM early ORDER BY day, count")
print([table.name for table in spark.catalog.listTables()])

run("CREATE TABLE ice.dw.status USING iceberg AS SELECT customer, 0L AS orders FROM customers WHERE customer < 5")
run(
    """MERGE INTO ice.dw.status t USING (SELECT customer, count(*) AS orders FROM orders WHERE customer > 1 GROUP BY 1) s
       ON t.customer = s.customer WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"""
)
run("SELECT * FROM ice.dw.status ORDER BY customer")
