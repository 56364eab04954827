"""FOLDER: damages each kind of file that its Python workers read, once, and prints what it then computes."""

import glob
import os
import sys

from pyspark import shuffle
from pyspark.sql import SparkSession

marks = sys.argv[1]
sc = SparkSession.builder.getOrCreate().sparkContext


def strike(kind, how, files):
    """Only the first task to come here does damage, so the task's next try finds none."""
    try:
        os.mkdir(f"{marks}/{kind}-{how}")
    except FileExistsError:
        return
    assert files, kind
    for path in files:
        with open(path, "r+b") as file:
            middle = os.path.getsize(path) // 2
            if how == "cut":
                file.truncate(middle)
            else:
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, middle)[0] ^ 1]), middle)


def in_a_task(function):
    return sc.parallelize([0], 1).map(lambda _: function()).collect()[0]


def broadcast(how):
    rates = sc.broadcast(how + "4" * 1000)

    def total():
        strike("broadcast", how, glob.glob(".broadcast*"))
        try:
            return sum(map(int, rates.value[len(how) :]))
        except:  # A program that catches everything must not get away with it.
            return -1

    return in_a_task(total)


def shipped_file(how):
    def total():
        strike("file", how, ["rates.txt"])
        return sum(map(int, open("rates.txt").read()))

    return in_a_task(total)


def sorted_run(how):
    def records():
        yield from (str(number) * 100 for number in range(4000))
        strike("run", how, glob.glob(os.environ["SPARK_LOCAL_DIRS"] + "/python-spill-*"))

    return in_a_task(lambda: len(list(shuffle.ExternalSorter(0.1).sorted(records()))))


def large_group(how):
    def count():
        group = shuffle.ExternalListOfList([])
        group.LIMIT = 300
        for number in range(4000):
            group.append([number])
        group._file.flush()
        strike("group", how, [f"/proc/self/fd/{group._file.fileno()}"])
        return len([value for value in group])

    return in_a_task(count)


def own_broadcast(how):
    rates = sc.broadcast("4" * 1000)
    strike("own", how, [rates._path])
    try:
        return in_a_task(lambda: rates.value)
    except Exception as failure:
        return "damaged on the disk" in str(failure)


for case in (broadcast, shipped_file, sorted_run, large_group, own_broadcast):
    print(case.__name__, case("flip"), case("cut"))
