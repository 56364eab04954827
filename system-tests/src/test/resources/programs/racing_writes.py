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


def race(name, slow, quick, table):
    with ThreadPoolExecutor() as threads:
        write = threads.submit(spark.sql, slow.replace("HELD", f"held('{name}')"))
        while not (gates / (name + ".reached")).exists() and not write.done():
            time.sleep(0.05)
        try:
            spark.sql(quick)
        finally:
            (gates / name).touch()
        error = write.exception()
    reasons = ["would lose them", "ALREADY_EXISTS", "dropped or replaced"]
    outcome = next((it for it in reasons if it in str(error)), error) if error else "done"
    rows = sorted(spark.table(table).collect()) if spark.catalog.tableExists(table) else []
    print(f"{name}: {outcome}:", *(":".join(map(str, row)) for row in rows))


spark.sql("CREATE TABLE raced (id INT) PARTITIONED BY (day INT)")
day = "INSERT OVERWRITE raced PARTITION (day = {}) SELECT {}".format
race("same", day(1, "HELD"), day(1, 2), "raced")
race("other", day(2, "HELD"), day(3, 2), "raced")
race("append", day(4, "HELD"), "INSERT INTO raced VALUES (2, 4)", "raced")
race("drop", day(5, "HELD"), "DROP TABLE raced", "raced")
for name, how in [("create", ""), ("ignore", "IF NOT EXISTS")]:
    create = f"CREATE TABLE {how} raced_{name} AS SELECT {{}} AS id".format
    race(name, create("HELD"), create(2), f"raced_{name}")
