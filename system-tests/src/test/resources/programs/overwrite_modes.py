"""Makes a table of three days in several ways, overwrites day 1, and prints the days that are left."""

from pyspark.sql import SparkSession

spark = SparkSession.builder.getOrCreate()
rows = spark.range(3).selectExpr("id", "id AS day")
MODE = "partitionOverwriteMode"


def overwrite_one_day(table):
    try:
        rows.where("day = 1").write.insertInto(table, overwrite=True)
    except Exception as refusal:
        assert "was made with partitionOverwriteMode static" in str(refusal), refusal
        print("refused", end=" ")
    print(sorted(row.day for row in spark.table(table).collect()))


rows.write.option(MODE, "dynamic").partitionBy("day").saveAsTable("created")
overwrite_one_day("created")
rows.write.option(MODE, "DYNAMIC").partitionBy("day").saveAsTable("replaced", mode="overwrite")
overwrite_one_day("replaced")
rows.writeTo("written_to").option(MODE, "dynamic").partitionedBy("day").create()
overwrite_one_day("written_to")
rows.write.partitionBy("day").saveAsTable("replaced", mode="overwrite")
overwrite_one_day("replaced")

for session_mode in ["static", "dynamic"]:
    spark.conf.set(f"spark.sql.sources.{MODE}", session_mode)
    rows.write.option(MODE, "static").partitionBy("day").saveAsTable("fixed", mode="overwrite")
    overwrite_one_day("fixed")
