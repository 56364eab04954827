"""WAREHOUSE: changes Iceberg tables in both modes. Prints their rows, and how many files each change rewrote."""

import sys

from pyspark.sql import SparkSession

CHANGES = [
    "UPDATE {table} SET v = -1 WHERE id IN (SELECT id FROM range(42, 43))",
    """MERGE INTO {table} t USING (SELECT id, id DIV 10 AS part, 7 AS v FROM range(75, 95)) s ON t.id = s.id
       WHEN MATCHED AND s.id = 80 THEN DELETE WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *""",
    "DELETE FROM {table} WHERE id IN (SELECT id * 11 FROM range(3))",
    "MERGE INTO {table} t USING (SELECT id FROM range(500, 501)) s ON t.id = s.id WHEN MATCHED THEN DELETE",
]

spark = (
    SparkSession.builder.config("spark.sql.catalog.ice.warehouse", sys.argv[1])
    .config("spark.sql.shuffle.partitions", 3)
    .getOrCreate()
)


def data_files(table: str) -> set[str]:
    return {row.file_path for row in spark.table(f"{table}.data_files").select("file_path").collect()}


for mode in ["copy-on-write", "merge-on-read"]:
    table = "ice.d." + mode.replace("-", "_")
    modes = ", ".join(f"'write.{change}.mode' = '{mode}'" for change in ["update", "merge", "delete"])
    spark.sql(
        f"""CREATE TABLE {table} USING iceberg PARTITIONED BY (part) TBLPROPERTIES ({modes})
            AS SELECT id, id DIV 10 AS part, 0 AS v FROM range(90)"""
    )
    before = data_files(table)
    for change in CHANGES:
        spark.sql(change.format(table=table))
        after = data_files(table)
        print(f"{mode} {change.split()[0]} rewrote {len(before - after)} of {len(before)} files")
        print(sorted((row.id, row.v) for row in spark.table(table).collect()))
        before = after

# With these settings Spark shuffles only the other side of a join, into the table's own partitions.
spark.conf.set("spark.sql.sources.v2.bucketing.shuffle.enabled", True)
spark.conf.set("spark.sql.iceberg.planning.preserve-data-grouping", True)
spark.conf.set("spark.sql.autoBroadcastJoinThreshold", -1)
for name, layout in [("by_depot", "depot"), ("by_bucket", "bucket(8, depot)")]:
    depots = "SELECT 'depot ' || nullif(id % 7, 3) AS depot, id FROM range({}, {})"
    spark.sql(f"CREATE TABLE ice.d.{name} USING iceberg PARTITIONED BY ({layout}) AS {depots.format(0, 5)}")
    joined = spark.table(f"ice.d.{name}").join(spark.sql(depots.format(1, 14)), "depot", "full")
    print(name, sorted(str(tuple(row)) for row in joined.collect()))
    print("shuffled by partition values:", "Exchange keygrouped" in joined._jdf.queryExecution().toString())
