"""Appends four rows to partitions whose folders have four already, unknown to the metastore."""
import sys
from pathlib import Path

from pyspark.sql import SparkSession

folder, holds = map(Path, sys.argv[1:])
spark = SparkSession.builder.enableHiveSupport().getOrCreate()
CREATE = "CREATE TABLE {} (id BIGINT, day INT) USING parquet PARTITIONED BY (day) {}"
APPEND = "INSERT INTO {} SELECT id, 1 FROM range(0, 4, 1, 1)"


def append(table: str) -> None:
    try:
        spark.sql(APPEND.format(table))
    except Exception as refusal:
        assert "no query shows" in str(refusal), refusal
        print(table, "was refused")
        spark.sql(f"ALTER TABLE {table} ADD PARTITION (day = 1)")
    print(table, "has", len(spark.table(table).collect()))


def leave_unmarked_file(table: Path) -> None:
    """Its name is one that release 0.4.0, or Spark itself, would give it."""
    (table / "day=1").mkdir(parents=True)
    rows = next(folder.glob("fares/day=1/part-*")).read_bytes()
    (table / "day=1/part-00000-5f0c2a1e-7b3d-4c58-9e46-0a1b2c3d4e5f.c000.snappy.parquet").write_bytes(rows)


spark.sql(CREATE.format("fares", f"LOCATION '{folder}/fares'"))
(holds / "refuse partitions").touch()
try:
    spark.sql(APPEND.format("fares"))
except Exception as failure:
    assert "no partition is added now" in str(failure), failure
finally:
    (holds / "refuse partitions").unlink()
append("fares")

spark.sql(CREATE.format("fees", ""))
leave_unmarked_file(folder / "warehouse/fees")
append("fees")

spark.sql(CREATE.format("dues", f"LOCATION '{folder}/dues'"))
leave_unmarked_file(folder / "dues")
append("dues")
