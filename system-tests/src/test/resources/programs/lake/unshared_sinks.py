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
