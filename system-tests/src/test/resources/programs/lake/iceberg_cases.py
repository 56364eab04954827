"""CASE WAREHOUSE: one case on Iceberg tables in the catalog ice. It prints its findings."""

import os
import sys
from typing import Any

import pyarrow
import pyarrow.parquet
from pyspark.sql import SparkSession

case, warehouse = sys.argv[1:]
spark = SparkSession.builder.config("spark.sql.catalog.ice.warehouse", warehouse).getOrCreate()
jvm: Any = spark._jvm
sql = spark.sql


def table_named(name: str) -> Any:
    return jvm.org.apache.iceberg.spark.Spark3Util.loadIcebergTable(spark._jsparkSession, name)


def read_twice() -> None:
    """The scans are large enough to be copied unasked, and their sums depend on the order of the rows."""
    sql("CREATE TABLE ice.d.scans USING iceberg AS "
        "SELECT int(least(pmod(hash(id), 100), 39)) AS parcel, abs(xxhash64(id)) / 1e15d AS grams FROM range(0, 2600000, 1, 3)")
    heaviest = ("WITH loads AS (SELECT parcel, sum(grams) AS grams FROM ice.d.scans GROUP BY parcel) "
                "SELECT *{} FROM loads WHERE grams = (SELECT max(grams) FROM loads)")

    def merge() -> None:
        sql("CREATE OR REPLACE TABLE ice.d.parcels USING iceberg PARTITIONED BY (parcel) AS SELECT int(id) AS parcel, -1d AS grams FROM range(37, 40, 1, 1)")
        sql(f"MERGE INTO ice.d.parcels t USING ({heaviest.format('')}) s ON t.parcel = s.parcel "
            "WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *")
        print("merged", sorted((row.parcel, row.grams > 0) for row in spark.table("ice.d.parcels").collect()))

    merge()
    for more in "", ", uuid()":
        best = sql(heaviest.format(more))
        copies = best._jdf.queryExecution().optimizedPlan().toString().count("StoredTable")
        print("heaviest", [row.parcel for row in best.collect()], "copies", copies)
    merge()


def delete_by_value() -> None:
    """As Flink does. It leaves half of the rows."""
    sql("CREATE TABLE ice.d.keys USING iceberg AS SELECT int(-1 - id) AS parcel, id % 10 AS depot FROM range(0, 600, 1, 6)")
    path, table = f"{warehouse}/deletes.parquet", table_named("ice.d.keys")
    key = pyarrow.field("parcel", pyarrow.int32(), metadata={"PARQUET:field_id": "1"})
    pyarrow.parquet.write_table(pyarrow.table([list(range(-1, -601, -2))], schema=pyarrow.schema([key])), path)
    gateway: Any = spark.sparkContext._gateway
    fields = gateway.new_array(jvm.int, 1)
    fields[0] = 1
    deletes = jvm.org.apache.iceberg.FileMetadata.deleteFileBuilder(table.spec()).ofEqualityDeletes(fields).withPath(path).withFormat("parquet")
    table.newRowDelta().addDeletes(deletes.withFileSizeInBytes(os.path.getsize(path)).withRecordCount(300).build()).commit()


def count() -> None:
    print("rows", len(spark.table("ice.d.keys").collect()))


def widen() -> None:
    sql("ALTER TABLE ice.d.keys ALTER COLUMN parcel TYPE bigint")
    count()


def call() -> None:
    sql("CREATE TABLE IF NOT EXISTS ice.d.tidy USING iceberg AS SELECT 1 AS id")
    sql("INSERT INTO ice.d.tidy VALUES (2)")
    sql("CALL ice.system.rewrite_manifests('d.tidy')")


def commit() -> None:
    table_named("ice.d.tidy").updateProperties().set("touched", f"{os.getpid()}").commit()


def count_tidy() -> None:
    print("rows", len(spark.table("ice.d.tidy").collect()))


globals()[case]()
