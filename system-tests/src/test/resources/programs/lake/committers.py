"""FOLDER MARKS COMMITTER...: saves with each of Hadoop's committers, in tasks that fail once in mid-file. Prints the rows that are there.

MARKS is a local folder that the tasks share.
"""

import sys
from collections.abc import Iterator
from pathlib import Path

from pyspark.sql import SparkSession
from pyspark.sql.functions import udf

folder, marks, *committers = sys.argv[1:]
spark = SparkSession.builder.config("spark.sql.execution.python.udf.maxRecordsPerBatch", 100).getOrCreate()
SCHEME = folder.split(":")[0] if ":" in folder else "file"
MANIFEST = "org.apache.hadoop.mapreduce.lib.output.committer.manifest.ManifestCommitterFactory"
ROWS = 2000


def failing_once(n: int, save: str) -> int:
    mark = Path(marks, save)
    if n == ROWS - 1 and not mark.exists():
        mark.touch()
        raise OSError("once")
    return n


def pairs(numbers: Iterator[int], save: str) -> Iterator[tuple[int, int]]:
    return ((failing_once(n, save), n) for n in numbers)


for committer in committers:
    # Azure's and Google's stores have the manifest committer by default.
    settings = {f"mapreduce.outputcommitter.factory.scheme.{SCHEME}": MANIFEST} if committer == "manifest" else {"fs.s3a.committer.name": committer}
    for kind in "csv", "orc", "rdd":
        name = f"{committer}-{kind}"
        if kind == "rdd":
            spark.sparkContext.parallelize(range(ROWS), 2).mapPartitions(lambda part, name=name: pairs(part, name)).saveAsNewAPIHadoopFile(  # type: ignore[misc]
                f"{folder}/{name}", "org.apache.hadoop.mapreduce.lib.output.TextOutputFormat", conf=settings)
        else:
            rows = spark.range(0, ROWS, 1, 2).select(udf(lambda n, name=name: failing_once(n, name), "long")("id").alias("id"))
            rows.write.options(**settings).format(kind).save(f"{folder}/{name}")
        saved = spark.read.format("orc" if kind == "orc" else "text").load(f"{folder}/{name}").collect()
        print(name, len(saved), len(set(saved)), Path(marks, name).exists())
