"""FOLDER NODE_FOLDER...: damages each kind of file that it and its tasks read, once, and prints what it then computes."""

import contextlib
import glob
import os
import sys

from pyspark import shuffle
from pyspark.sql import SparkSession

marks, *nodes = sys.argv[1:]
spark = SparkSession.builder.getOrCreate()
sc = spark.sparkContext


def strike(kind, how, files):
    """Only the first task to come here does damage, so the task's next try finds none."""
    try:
        os.mkdir(f"{marks}/{kind}-{how}")
    except FileExistsError:
        return
    assert files, kind
    for path in files:
        # An action's own stage is deleted some time after the action.
        with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
            middle = os.path.getsize(path) // 2
            if how == "cut":
                file.truncate(middle)
            elif middle:
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, middle)[0] ^ 1]), middle)


def in_a_task(function):
    return sc.parallelize([0], 1).map(lambda _: function()).collect()[0]


def broadcast(how):
    rates = sc.broadcast(how + "4" * 1000)

    def total():
        strike("broadcast", how, glob.glob(".broadcast*"))
        try:
            return sum(map(int, rates.value[len(how) :]))
        except BaseException:  # A program that catches everything must not get away with it.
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


def own_collection(how):
    earlier = set(glob.glob(sc._temp_dir + "/*"))

    class LastRecord:
        def __reduce__(self):
            strike("collection", how, set(glob.glob(sc._temp_dir + "/*")) - earlier)
            return str, ()

    try:
        sc.parallelize([str(number) * 1000 for number in range(99)] + [LastRecord()], 100)
        return False
    except BaseException as failure:
        # With this mark, the program's next action would fail too.
        with contextlib.suppress(FileNotFoundError):
            os.remove(os.path.join(os.path.dirname(__file__), ".damaged"))
        return "damaged on the disk" in str(failure)


def shuffled(how, pattern):
    """The second action reads the shuffle that the first has left on the nodes."""

    def files():
        return {path for node in nodes for path in glob.glob(f"{node}/stages/*/{pattern}")}

    earlier = {os.path.dirname(path) for path in files()}
    rows = spark.range(0, 20000, 1, 6).selectExpr("id", f"md5(id || '{how}{pattern}')").repartition(6, "id")
    rows.collect()
    strike(pattern[:3], how, [path for path in files() if os.path.dirname(path) not in earlier])
    return sum(row.id for row in rows.collect())


def map_output(how):
    return shuffled(how, "map-*")


def inbox(how):
    return shuffled(how, "inbox")


for case in (broadcast, shipped_file, sorted_run, large_group, own_broadcast, own_collection, map_output, inbox):
    print(case.__name__, case("flip"), case("cut"))
