"""GATES: holds one write in its query while another to the same table commits, and prints the result."""

import pathlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from pyspark.sql import SparkSession

gates = pathlib.Path(sys.argv[1])
gates.mkdir()
spark = SparkSession.builder.getOrCreate()


def held(name):
    (gates / (name + ".reached")).touch()
    while not (gates / name).exists():
        time.sleep(0.05)
    return 1


spark.udf.register("held", held, "int")


def race(name, slow, quick, table, save=lambda frame: None):
    with ThreadPoolExecutor() as threads:
        write = threads.submit(lambda: save(spark.sql(slow.replace("HELD", f"held('{name}')"))))
        while not (gates / (name + ".reached")).exists() and not write.done():
            time.sleep(0.05)
        try:
            for statement in quick.split(";"):
                save(spark.sql(statement))
        finally:
            (gates / name).touch()
        error = write.exception()
    reasons = ["would lose them", "ALREADY_EXISTS", "dropped or replaced", "bring them back"]
    outcome = next((it for it in reasons if it in str(error)), error) if error else "done"
    rows = sorted(spark.table(table).collect()) if spark.catalog.tableExists(table) else []
    print(f"{name}: {outcome}:", *(":".join(map(str, row)) for row in rows))


spark.sql("CREATE TABLE raced (id INT) PARTITIONED BY (day INT)")
day = "INSERT OVERWRITE raced PARTITION (day = {}) SELECT {}".format
race("same", day(1, "HELD"), day(1, 2), "raced")
race("other", day(2, "HELD"), day(3, 2), "raced")
race("append", day(4, "HELD"), "INSERT INTO raced VALUES (2, 4)", "raced")
spark.sql("INSERT OVERWRITE raced VALUES (0, 1), (0, 2), (0, 3)")
race("one_segment", day(1, "HELD"), day(2, 2), "raced")
race("drop", day(5, "HELD"), "DROP TABLE raced", "raced")
for name, how in [("create", ""), ("ignore", "IF NOT EXISTS")]:
    create = f"CREATE TABLE {how} raced_{name} AS SELECT {{}} AS id".format
    race(name, create("HELD"), create(2), f"raced_{name}")
for name, save in [
    ("save", lambda frame: frame.write.saveAsTable("raced_save")),
    ("write_to", lambda frame: frame.writeTo("raced_write_to").create()),
    ("save_append", lambda frame: frame.write.saveAsTable("raced_save_append", mode="append")),
]:
    race(name, "SELECT HELD AS id", "SELECT 2 AS id", f"raced_{name}", save)
insert = "INSERT {} {} SELECT HELD".format
race("rename", insert("INTO", "raced_save"), "ALTER TABLE raced_save RENAME TO raced_away", "raced_save")
race("namesake", insert("INTO", "raced_away"), "DROP TABLE raced_away; CREATE TABLE raced_away (id INT)", "raced_away")
race("truncate", insert("OVERWRITE", "raced_create"), "TRUNCATE TABLE raced_create", "raced_create")
