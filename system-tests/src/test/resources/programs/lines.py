"""FOLDER: writes awkward text files there, and prints what each way of reading them gives."""

import gzip
import pathlib
import sys

from pyspark.sql import SparkSession, functions as F

folder = pathlib.Path(sys.argv[1])
(folder / "more").mkdir(parents=True, exist_ok=True)
(folder / "b.txt").write_bytes(b"".join(b"line %d\n" % n for n in range(40)))
(folder / "a.txt").write_bytes(b"\xef\xbb\xbfmarked\r\n\nnot \xff text\rno end")
(folder / "empty.txt").write_bytes(b"")
(folder / "more/c d.gz").write_bytes(gzip.compress(b"packed\ntightly\n"))
(folder / "more/_SUCCESS").write_bytes(b"hidden\n")
(folder / "ragged.csv").write_bytes(b"1,2\n3\nx,4\n5,6,7\n")

spark = SparkSession.builder.getOrCreate()
sc = spark.sparkContext
lines = sc.textFile(f"{folder}/more,{folder}/b.txt,{folder}/[ae]*.txt", 7)
print(ascii(lines.zipWithIndex().glom().collect()), lines.take(3))
print(sc.textFile(f"{folder}/a.txt", use_unicode=False).collect())
print(ascii(sorted(sc.wholeTextFiles(f"{folder}/*.txt").collect())))
named = spark.read.text([f"{folder}/more", f"{folder}/b.txt"]).withColumn("file", F.input_file_name())
print(sorted(named.where("value != 'line 7'").groupBy("file").count().collect()))
ragged = spark.read.csv(f"{folder}/ragged.csv", "a int, b int")
print(ragged.collect(), ragged.select("b").where("b > 2").collect())
fileless = spark.read.text(f"{folder}/more").union(spark.range(0, 9, 1, 9).select(F.lit("none")))
print(sorted(fileless.select("value", F.input_file_name()).collect()))
