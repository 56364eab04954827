"""FOLDER: prints why these are refused: a key that hashes anew in each process, a barrier, MLlib and a damaged file."""

import os
import pathlib
import sys

from pyspark import SparkContext, SparkFiles


class Key:
    def __init__(self, number):
        self.number = number

    def __eq__(self, other):
        return self.number == other.number

    def __hash__(self):
        return self.number + os.getpid()


def attempt(action):
    try:
        print(action())
    except Exception as refusal:
        print(refusal)


context = SparkContext.getOrCreate()
numbers = context.parallelize(range(600), 12)
attempt(numbers.map(lambda n: (Key(n % 50), 1)).reduceByKey(lambda a, b: a + b, 61).count)
attempt(numbers.barrier().mapPartitions(list).count)
attempt(context._jvm.org.apache.spark.ml.feature.StringIndexer)

rates = pathlib.Path(sys.argv[1], "rates.txt")
rates.write_text("7")
context.addFile(str(rates))
copy = pathlib.Path(SparkFiles.get("rates.txt"))
copy.write_text("6")
attempt(numbers.map(lambda _: "rate " + open(SparkFiles.get("rates.txt")).read()).first)
copy.write_text("7")
