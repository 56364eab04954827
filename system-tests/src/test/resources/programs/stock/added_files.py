"""FOLDER: tasks find the folders and archives that the program has added."""

import glob
import os
import pathlib
import shutil
import sys
import zipfile
import zlib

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

# Of two added zips with the same module, the later one prevails, in the script and in its tasks.
for name, tariff in [("base", 5), ("patch", 7)]:
    with zipfile.ZipFile(folder / f"{name}.zip", "w") as library:
        library.writestr("tariff.py", f"RATE = {tariff}")
    context.addPyFile(str(folder / f"{name}.zip"))
rate = lambda _: __import__("tariff").RATE
print(rate(0), patterns.map(rate).collect())

# A folder may be empty.
(folder / "exempt").mkdir()
context.addFile(str(folder / "exempt"), recursive=True)
print(patterns.map(lambda _: os.listdir(SparkFiles.get("exempt"))).collect())

# This is more than one request to the pool can hold.
model = os.urandom(1 << 20) * 100 + b"end"
(folder / "models").mkdir()
(folder / "models/large.bin").write_bytes(model)
context.addFile(str(folder / "models"), recursive=True)
print(patterns.map(lambda _: zlib.crc32(open(SparkFiles.get("models/large.bin"), "rb").read())).first() == zlib.crc32(model))
