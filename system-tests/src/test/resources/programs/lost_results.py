"""POOL MARKER: the last task deletes the other tasks' results, which differ each time they are made."""
import pathlib
import sys
import time
import uuid

from pyspark import SparkContext

pool, marker = map(pathlib.Path, sys.argv[1:])


def result(number):
    with open(f"{marker}-runs", "a") as runs:
        print(number, file=runs)
    if number == 7 and not marker.exists():
        time.sleep(3)
        results = [*pool.glob("**/stages/*/map-*"), *pool.glob("**/stages/*/inbox")]
        marker.write_text(str(len(results)))
        for file in results:
            file.unlink(missing_ok=True)
    return number, uuid.uuid4().hex


sc = SparkContext.getOrCreate()
# After this write the program may not be started again.
sc.parallelize([0], 1).saveAsTextFile(f"{marker}-saved")
results = sc.parallelize(range(8), 8).map(result).collect()
print([number for number, _ in results], "after a loss" if marker.read_text() != "0" else "with no loss")
runs = pathlib.Path(f"{marker}-runs").read_text().split()
assert len(runs) > 8, "no task ran again"
last_runs = runs.count("7")
assert last_runs == 1, f"the task whose result was not lost ran {last_runs} times"
