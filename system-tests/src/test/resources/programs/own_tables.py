"""FOLDER: saves what it finds in tables and in a path that it goes on to change."""

import sys

from pyspark.sql import SparkSession

spark = SparkSession.builder.getOrCreate()
rows = spark.range(10, numPartitions=1).selectExpr("id", "id % 2 AS day")


def keep(frame):
    frame.write.option("carpool.deliver", "false").parquet("seen")


rows.write.partitionBy("day").saveAsTable("work")
work = spark.table("work")
spark.sql("INSERT OVERWRITE work PARTITION (day = 1) SELECT 100")
keep(work)
rows.write.insertInto("work")
print(work.count())
spark.sql("ALTER TABLE work RENAME TO spent")
print(spark.table("spent").count(), spark.catalog.tableExists("work"))
spark.sql("DROP TABLE spent")
print(spark.catalog.tableExists("spent"))

for _ in range(2):
    rows.write.mode("append").parquet(sys.argv[1])
    print(spark.read.parquet(sys.argv[1]).count())
rows.write.mode("ignore").parquet(sys.argv[1])
