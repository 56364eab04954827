"""The catalog describes databases, tables and columns as Spark's own does."""

from pyspark.errors import AnalysisException
from pyspark.sql import SparkSession

spark = SparkSession.builder.getOrCreate()
catalog = spark.catalog
spark.sql("CREATE TABLE named (code CHAR(3), tags ARRAY<VARCHAR(5)>) USING parquet")

print(spark.sql("SELECT current_database()").first()[0], catalog.currentDatabase())
print(spark.sql("SHOW DATABASES LIKE 'default|pool'").collect())
print([(it.name, it.description) for it in catalog.listDatabases("default")])
print(spark.sql("SHOW TABLES LIKE 'named'").collect())
for table in [*catalog.listTables(pattern="named"), catalog.getTable("named")]:
    print(table.database, table.name)
print([column.dataType for column in catalog.listColumns("named")])
print(spark.sql("SELECT default.named.code FROM named").collect())
spark.sql("CREATE DATABASE IF NOT EXISTS default")
print([it.name for it in catalog.listFunctions(pattern="abs")])

# An append must name every column.
try:
    spark.sql("SELECT 'abc' AS code").write.mode("append").saveAsTable("named")
except AnalysisException:
    print("refused")
spark.sql("DROP TABLE default.named")

spark.sql("CREATE TABLE named USING parquet PARTITIONED BY (k) AS SELECT id, id % 2 AS k FROM range(0, 4, 1, 1)")
spark.sql("INSERT INTO spark_catalog.default.named VALUES (4, 0)")
spark.sql("TRUNCATE TABLE named PARTITION (k = 1)")
print(sorted(spark.table("named").collect()))
spark.sql("DROP TABLE named")

# Under spark_catalog there are the same tables and databases.
sql = spark.sql
sql("CREATE DATABASE depot")
sql("CREATE TABLE spark_catalog.depot.named USING parquet AS SELECT 1L AS id")
spark.range(2, 3).write.saveAsTable("spark_catalog.depot.named", mode="append")
spark.range(3, 4).write.insertInto("spark_catalog.depot.named")
sql("CREATE TABLE IF NOT EXISTS spark_catalog.depot.named (id BIGINT) USING parquet LOCATION '/nowhere'")
print(sorted(sql("SELECT spark_catalog.depot.named.id, spark_catalog.depot.named.* FROM depot.named").collect()))
sql("USE spark_catalog.default")
print(catalog.tableExists("depot.named"), catalog.databaseExists("spark_catalog.depot"))
sql("USE depot")
catalog.setCurrentCatalog("spark_catalog")
print(spark.table("named").count())
sql("DROP TABLE IF EXISTS IDENTIFIER('spark_catalog.depot.named')")
print(catalog.tableExists("named"))
sql("USE default")
sql("DROP DATABASE IF EXISTS spark_catalog.depot")
print(catalog.databaseExists("depot"))
