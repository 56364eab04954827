"""Changes a cached table at random. After each step it compares the copy with what the format's own reader gives.

    table_history.py iceberg|delta FOLDER SEED ROUNDS

The table is FOLDER/db/t, and must be listed for the cache. Each round makes every kind of change once.
"""
import random
import sys
from collections.abc import Callable
from typing import Any

from pyspark.sql import DataFrame, DataFrameReader, SparkSession

FORMAT, FOLDER, SEED, ROUNDS = sys.argv[1:]
spark = SparkSession.builder.config(map={
    "spark.sql.catalog.ice.warehouse": FOLDER,
    "spark.databricks.delta.retentionDurationCheck.enabled": "false",
    # Delta would otherwise start thousands of tasks for these few files.
    "spark.databricks.delta.snapshotPartitions": "1",
    "spark.sql.sources.parallelPartitionDiscovery.parallelism": "2",
}).getOrCreate()
sql, dice = spark.sql, random.Random(int(SEED))

# Py4J makes an Integer of any smaller number.
FIRST_ID = 2**32


def copies_in(frame: DataFrame) -> int:
    return int(frame._jdf.queryExecution().optimizedPlan().toString().count("StoredTable"))


class History:
    """What both formats can do. The columns id and day stay, and the others come and go."""

    name: str

    def __init__(self) -> None:
        self.next_id = FIRST_ID
        self.has_read_twice = False
        self.versions: list[int] = []

    def new_rows(self, count: int, overlap: int = 0) -> str:
        start, self.next_id = self.next_id - overlap, self.next_id + count
        others = spark.table(self.name).dtypes[2:] if self.versions else [("a", "int"), ("b", "int"), ("s", "string")]
        values = ", ".join(f"CAST(nullif(pmod(hash(id, {dice.randrange(99)}), 50), 7) AS {kind}) AS {name}" for name, kind in others)
        return f"SELECT id, CAST(nullif(id DIV 40 % 4, 3) AS INT) AS day, {values} FROM range({start}, {self.next_id}, 1, 2)"

    def load(self, reader: DataFrameReader) -> DataFrame:
        return reader.table(self.name)

    def append(self) -> None:
        sql(f"INSERT INTO {self.name} {self.new_rows(dice.randrange(20, 100))}")

    def delete(self) -> None:
        sql(f"DELETE FROM {self.name} WHERE day = {dice.randrange(3)} AND id % 5 = {dice.randrange(5)}")

    def merge(self) -> None:
        source = f"{self.new_rows(10, overlap=20)} UNION ALL SELECT * FROM {self.name} WHERE id < {FIRST_ID + 9}"
        sql(f"MERGE INTO {self.name} t USING ({source}) u ON t.id = u.id WHEN MATCHED AND u.id % 4 = {dice.randrange(4)} THEN DELETE "
            "WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *")

    def swap_names(self) -> None:
        for old, new in ("a", "x"), ("b", "a"), ("x", "b"):
            sql(f"ALTER TABLE {self.name} RENAME COLUMN {old} TO {new}")

    def drop_and_add_column(self) -> None:
        sql(f"ALTER TABLE {self.name} DROP COLUMN s")
        sql(f"ALTER TABLE {self.name} ADD COLUMN s STRING")

    def compare(self, step: str, condition: str, version: int | None = None) -> None:
        reader = spark.read if version is None else spark.read.option("versionAsOf", version)
        # The cache leaves a scan that is sampled to the format's own reader.
        cached, in_place = self.load(reader).where(condition), self.load(reader).where(condition).sample(1.0, seed=0)
        ours, theirs = (sorted(map(tuple, frame.collect()), key=str) for frame in (cached, in_place))
        if ours != theirs:
            sys.exit(f"after {step}, where {condition}, at version {version}: the cache gives {ours} and the reader {theirs}")
        copies = (copies_in(cached), copies_in(in_place))
        if copies != (1, 0) and ours:
            sys.exit(f"after {step}, where {condition}, at version {version}: {copies} scans of the two read a copy")
        print(step, len(ours), flush=True)

    def read_twice(self, step: str) -> None:
        """Before any other query has copied what the step changed. Each scan reads a copy, or none does."""
        is_seen, self.has_read_twice = dice.random() < 0.5 or not self.has_read_twice, True
        inner = dice.choice([f"id <= (SELECT max(abs(id)) FROM {self.name})", f"id IN (SELECT id FROM {self.name})",
                             f"EXISTS (SELECT 1 FROM {self.name} u WHERE u.id = t.id)", f"0 < (SELECT count(*) FROM {self.name} u WHERE u.id = t.id)"])
        frame = sql(f"SELECT id{', uuid()' if is_seen else ''} FROM {self.name} t WHERE {inner}")
        ours, copies = sorted(row.id for row in frame.collect()), copies_in(frame)
        theirs = sorted(row.id for row in self.load(spark.read).sample(1.0, seed=0).collect())
        if ours != theirs or (copies != 0 if is_seen else copies < 2):
            sys.exit(f"after {step}, where {inner}: {copies} scans read a copy, and gave {ours}, where the reader gives {theirs}")
        print("read twice", "in place" if is_seen else "from copies", flush=True)

    def run(self, changes: list[Callable[[], None]], version: Callable[[], int]) -> None:
        changes += [self.append, self.append, self.delete, self.merge, self.swap_names, self.drop_and_add_column]
        steps = [self.append] + [change for _ in range(int(ROUNDS)) for change in dice.sample(changes, len(changes))]
        for change in steps:
            self.versions.append(version())
            change()
            kind = dice.randrange(4)
            if kind == 0:  # This fills only some of the files.
                self.compare(change.__name__, dice.choice(["day = 1", "day IS NULL", f"id > {FIRST_ID + 150} AND a < 30"]))
            elif kind == 1 and self.versions:
                self.compare(change.__name__, "true", dice.choice(self.versions))
            else:
                self.read_twice(change.__name__)
            self.compare(change.__name__, "true")


class Iceberg(History):
    name = "ice.db.t"

    def __init__(self) -> None:
        super().__init__()
        self.specs = 0
        sql(f"CREATE TABLE {self.name} USING iceberg PARTITIONED BY (day) "
            f"TBLPROPERTIES ('write.delete.mode' = 'merge-on-read') AS {self.new_rows(200)}")
        self.run([self.delete, self.delete_by_value, self.change_format, self.change_partitions, self.roll_back, self.compact, self.expire],
                 lambda: self.table().currentSnapshot().snapshotId())

    def table(self) -> Any:
        jvm: Any = spark._jvm
        table = jvm.org.apache.iceberg.spark.Spark3Util.loadIcebergTable(spark._jsparkSession, self.name)
        table.refresh()
        return table

    def delete_by_value(self) -> None:
        """As Flink does. Spark never writes such a file."""
        jvm: Any = spark._jvm
        gateway: Any = spark.sparkContext._gateway
        iceberg, table, fields = jvm.org.apache.iceberg, self.table(), gateway.new_array(jvm.int, 1)
        schema, spec, fields[0] = table.schema().select(["id"]), table.specs()[0], table.schema().findField("id").fieldId()
        partition = iceberg.data.GenericRecord.create(spec.partitionType())
        partition.setField("day", dice.randrange(3))
        file = table.io().newOutputFile(f"{table.location()}/data/{dice.random()}.parquet")
        writer = iceberg.data.GenericAppenderFactory(table.schema(), spec, fields, schema, None) \
            .newEqDeleteWriter(iceberg.encryption.EncryptedFiles.plainAsEncryptedOutput(file), iceberg.FileFormat.PARQUET, partition)
        for value in range(FIRST_ID + dice.randrange(3), self.next_id, 3):
            record = iceberg.data.GenericRecord.create(schema)
            record.setField("id", value)
            writer.write(record)
        writer.close()
        table.newRowDelta().addDeletes(writer.toDeleteFile()).commit()

    def change_format(self) -> None:
        """From now on, deletes are deletion vectors."""
        sql(f"ALTER TABLE {self.name} SET TBLPROPERTIES ('format-version' = '3', 'write.merge.mode' = 'merge-on-read')")
        self.delete()

    def change_partitions(self) -> None:
        self.specs += 1
        sql(f"ALTER TABLE {self.name} {'ADD' if self.specs % 2 else 'DROP'} PARTITION FIELD bucket(2, id)")
        self.append()

    def roll_back(self) -> None:
        sql(f"CALL ice.system.set_current_snapshot('db.t', {dice.choice(self.versions)}L)")

    def compact(self) -> None:
        sql("CALL ice.system.rewrite_data_files(table => 'db.t', options => map('rewrite-all', 'true'))")

    def expire(self) -> None:
        self.table().expireSnapshots().expireOlderThan(2**62).commit()
        self.versions = []


class Delta(History):
    name = f"delta.`{FOLDER}/db/t`"

    def __init__(self) -> None:
        super().__init__()
        sql(f"CREATE TABLE {self.name} USING delta PARTITIONED BY (day) TBLPROPERTIES "
            f"('delta.enableDeletionVectors' = 'true', 'delta.columnMapping.mode' = 'name') AS {self.new_rows(200)}")
        self.run([self.roll_back, self.compact, self.expire], self.version)

    def load(self, reader: DataFrameReader) -> DataFrame:
        return reader.format("delta").load(f"{FOLDER}/db/t")

    def version(self) -> int:
        jvm: Any = spark._jvm
        return int(jvm.org.apache.spark.sql.delta.DeltaLog.forTable(spark._jsparkSession, f"{FOLDER}/db/t").snapshot().version())

    def roll_back(self) -> None:
        sql(f"RESTORE TABLE {self.name} TO VERSION AS OF {dice.choice(self.versions)}")

    def compact(self) -> None:
        sql(f"OPTIMIZE {self.name}")

    def expire(self) -> None:
        sql(f"VACUUM {self.name} RETAIN 0 HOURS")
        self.versions = []


{"iceberg": Iceberg, "delta": Delta}[FORMAT]()
