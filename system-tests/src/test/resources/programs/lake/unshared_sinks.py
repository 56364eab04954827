"""Saves through sinks whose tasks write the files, to a shared folder and to one that is not."""
import sys
import tempfile
import time
from pathlib import Path

from pyspark.sql import SparkSession
from pyspark.sql.datasource import DataSource, DataSourceWriter, WriterCommitMessage

shared, unshared = sys.argv[1:]
spark = SparkSession.builder.config("spark.sql.catalog.ice.warehouse", shared).getOrCreate()
rows = spark.range(0, 8, 1, 4)


class Touch(DataSource):
    def writer(self, schema, overwrite):
        return TouchWriter(self.options.get("folder") or self.options["path"])


class TouchWriter(DataSourceWriter):
    def __init__(self, path: str):
        self.folder = Path(path)

    def write(self, iterator):
        if self.folder.name == "spooled":
            Path("spool").touch()
        if "staged" in self.folder.parts:
            self.folder.mkdir(parents=True, exist_ok=True)
            for row in iterator:
                with tempfile.NamedTemporaryFile(dir=self.folder):
                    time.sleep(row.id / 10)
        elif "no-folder" not in self.folder.parts:
            self.folder.mkdir(parents=True, exist_ok=True)
            for file in (self.folder / str(row.id) for row in iterator):
                if not file.exists():
                    file.touch()
        return WriterCommitMessage()


class Prefixed(DataSource):
    def writer(self, schema, overwrite):
        return PrefixedWriter(self.options.get("prefix", "unnamed/part"))


class PrefixedWriter(DataSourceWriter):
    """The first row's file is larger than an equal share of what a write can bring back."""

    def __init__(self, prefix: str):
        self.prefix = prefix

    def write(self, iterator):
        Path(self.prefix).parent.mkdir(parents=True, exist_ok=True)
        for row in iterator:
            Path(f"{self.prefix}-{row.id}").write_bytes(bytes(0 if row.id else 17 << 20))
        return WriterCommitMessage()


def python(path: str) -> None:
    rows.write.format("Touch").mode("append").save(f"{path}/python")


def create(path: str) -> None:
    rows.writeTo(f"ice.dw.{Path(path).name}").tableProperty("write.data.path", f"{path}/new").create()


def update(path: str) -> None:
    spark.sql(f"ALTER TABLE ice.dw.{Path(shared).name} SET TBLPROPERTIES ('write.data.path' = '{path}/changed')")
    spark.sql(f"UPDATE ice.dw.{Path(shared).name} SET id = id + 1")


spark.dataSource.register(Touch)
python("/no-folder/orders")
python("staged")
rows.write.format("Touch").options(decimal=".", spool="spool").mode("append").save(f"{shared}/spooled")
for save in python, create, update:
    save(shared)
    try:
        save(unshared)
    except Exception as refusal:
        assert "one machine's disk" in str(refusal), refusal
        print(save.__name__, "was refused")
try:
    python("relative")
except Exception as refusal:
    assert "working folder" in str(refusal), refusal
    print("relative was refused")
for folder in "kept", f"{unshared}/left":
    rows.write.format("Touch").option("folder", folder).mode("append").save()
print("kept", *sorted(file.name for file in Path("kept").iterdir()))

spark.dataSource.register(Prefixed)
prefixed = rows.write.format("Prefixed").mode("append")
prefixed.save()
for prefix in "begun/part", f"{unshared}/begun/part":
    prefixed.option("prefix", prefix).save()
for folder in "unnamed", "begun":
    print(folder, sum(file.stat().st_size for file in Path(folder).glob("part-0")) >> 20, len(list(Path(folder).glob("*"))))
try:
    prefixed.option("prefix", "../above/part").save()
except Exception as refusal:
    assert "outside their working folder" in str(refusal), refusal
    print("above was refused")
