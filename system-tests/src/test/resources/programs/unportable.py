"""FOLDER: prints why these are refused: a key that hashes anew in each process, a barrier, MLlib, a late
change of the time zone, a stuck task and a damaged file."""

import os
import pathlib
import subprocess
import sys
import time

from pyspark import SparkConf, SparkContext, SparkFiles
from pyspark.sql import SparkSession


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


context = SparkContext.getOrCreate(SparkConf().set("spark.carpool.task.idleTimeout", "10s"))
numbers = context.parallelize(range(600), 12)
attempt(numbers.map(lambda n: (Key(n % 50), 1)).reduceByKey(lambda a, b: a + b, 61).count)
attempt(numbers.barrier().mapPartitions(list).count)
attempt(context._jvm.org.apache.spark.ml.feature.StringIndexer)

spark = SparkSession(context)


def noon_in(zone):
    spark.conf.set("spark.sql.session.timeZone", zone)
    return spark.sql("SELECT TIMESTAMP '2026-03-01 12:00:00'").first()[0].strftime("noon is %H:%M")


numbers.cache()
attempt(lambda: noon_in("+09:00"))
numbers.count()
attempt(lambda: noon_in("+03:00"))

attempt(lambda: context.parallelize([1], 1).map(lambda _: time.sleep(3600)).collect())

rates = pathlib.Path(sys.argv[1], "rates.txt")
rates.write_text("7")
context.addFile(str(rates))
copy = pathlib.Path(SparkFiles.get("rates.txt"))
subprocess.run(["sh", "-c", 'printf 6 >"$0"', copy], check=True)
attempt(numbers.map(lambda _: "rate " + open(SparkFiles.get("rates.txt")).read()).first)
copy.write_text("7")
copy.write_text("8")
attempt(numbers.map(lambda _: "tasks still read " + open(SparkFiles.get("rates.txt")).read()).first)
