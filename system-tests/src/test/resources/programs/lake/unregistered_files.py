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


def leave_unmarked_file(table: Path, counter: str) -> None:
    """Release 0.4.0, or Spark itself, numbers a file .c000 in an insert, and -c000 in a save to the partition's path."""
    (table / "day=1").mkdir(parents=True)
    rows = next(folder.glob("fares/day=1/part-*")).read_bytes()
    (table / f"day=1/part-00000-5f0c2a1e-7b3d-4c58-9e46-0a1b2c3d4e5f{counter}.snappy.parquet").write_bytes(rows)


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
leave_unmarked_file(folder / "warehouse/fees", "-c000")
append("fees")

spark.sql(CREATE.format("dues", f"LOCATION '{folder}/dues'"))
leave_unmarked_file(folder / "dues", "-c000")
append("dues")

spark.sql(CREATE.format("fines", f"LOCATION '{folder}/fines'"))
leave_unmarked_file(folder / "fines", ".c000")
append("fines")
