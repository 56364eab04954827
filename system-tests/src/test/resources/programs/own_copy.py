"""FOLDER: changes its copy of one added file, and removes that of another."""

import pathlib
import sys

from pyspark import SparkFiles
from pyspark.sql import SparkSession

spark = SparkSession.builder.getOrCreate()
folder = pathlib.Path(sys.argv[1])
names = ["changed.txt", "removed.txt"]
for name in names:
    (folder / name).write_text("7")
    spark.sparkContext.addFile(str(folder / name))
changed, removed = (pathlib.Path(SparkFiles.get(name)) for name in names)
changed.write_text("80")
removed.unlink()

print(spark.sparkContext.parallelize(names, 1).map(lambda name: open(SparkFiles.get(name)).read()).collect())
# The tasks that deliver these rows run in the program's own process.
spark.range(1).write.csv(str(folder / "saved"))
print(changed.read_text())
