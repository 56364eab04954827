"""FOLDER: tasks find the folders and archives that the program has added."""

import glob
import pathlib
import shutil
import sys

from pyspark import SparkContext, SparkFiles

folder = pathlib.Path(sys.argv[1])
(folder / "blocked/north").mkdir(parents=True)
(folder / "blocked/north/oslo.txt").write_text("bob")
archive = shutil.make_archive(str(folder / "lists"), "zip", folder / "blocked")

context = SparkContext.getOrCreate()
context.addFile(str(folder / "blocked"), recursive=True)
context.addArchive(archive + "#unpacked")
patterns = context.parallelize(["blocked/*/*.txt", "unpacked/*/*.txt"], 2)
print(patterns.map(lambda it: [open(name).read() for name in glob.glob(SparkFiles.get(it))]).collect())
