"""FOLDER: creates a table. Each task stops halfway, notes its process group in the folder, and waits for FOLDER/go."""

import os
import pathlib
import sys
import time

from pyspark.sql import SparkSession
from pyspark.sql.types import LongType

folder = pathlib.Path(sys.argv[1])


def held(number: int) -> int:
    if number % 1000 == 500:
        (folder / str(os.getsid(0))).touch()
        while not (folder / "go").exists():
            time.sleep(0.1)
    return number


spark = SparkSession.builder.getOrCreate()
spark.udf.register("held", held, LongType())
spark.sql("CREATE TABLE held USING parquet PARTITIONED BY (odd) AS SELECT held(id) AS n, id % 2 AS odd FROM range(0, 6000, 1, 6)")
print(*spark.sql("SELECT count(*), count(DISTINCT n) FROM held").collect()[0])
