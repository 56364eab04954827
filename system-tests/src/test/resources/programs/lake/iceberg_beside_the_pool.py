"""Changes Iceberg tables from a table of the pool, in a job whose default catalog is Iceberg's."""

from pyspark.sql import SparkSession

spark = SparkSession.builder.getOrCreate()
scans = spark.createDataFrame([(1, 10, "monday"), (1, 20, "tuesday"), (7, 5, "monday")], "id long, grams long, `Booking Day` string")
scans.where("id = 1").write.partitionBy("Booking Day").saveAsTable("carpool.default.scans")
scans.where("id = 7").write.partitionBy("booking day").saveAsTable("carpool.default.scans", mode="append")

for mode in "copy-on-write", "merge-on-read":
    table = "dw." + mode.replace("-", "_")
    modes = ", ".join(f"'write.{kind}.mode' = '{mode}'" for kind in ("merge", "update", "delete"))
    spark.sql(f"CREATE TABLE {table} USING iceberg TBLPROPERTIES ({modes}) AS SELECT id, 0L AS grams FROM range(3)")
    spark.sql(f"""MERGE INTO {table} t USING (SELECT id, sum(grams) AS grams FROM carpool.default.scans GROUP BY id) s
                  ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *""")
    spark.sql(f"UPDATE {table} SET grams = grams + 1 WHERE id IN (SELECT id FROM carpool.default.scans)")
    spark.sql(f"DELETE FROM {table} WHERE id IN (SELECT id + 1 FROM carpool.default.scans WHERE `Booking Day` = 'tuesday')")
    print(sorted(map(tuple, spark.table(f"ice.{table}").collect())))
