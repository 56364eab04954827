"""Uses each kind of process pool, in a task and in the main program."""

import math
import multiprocessing
from typing import Any, Callable, NamedTuple

from pyspark import SparkContext


class Parcel(NamedTuple):
    grams: int


def mapped(method: str, function: Callable[[int], Any]) -> list[Any]:
    with multiprocessing.get_context(method).Pool(1) as pool:
        # A plain map() would wait for ever for a child that never starts its work.
        return pool.map_async(function, [4, 9]).get(120)


if __name__ == "__main__":
    context = SparkContext.getOrCreate()
    for kind in "fork", "spawn", "forkserver":
        in_a_task = context.parallelize([kind], 1).map(lambda method: mapped(method, math.isqrt))
        print(mapped(kind, Parcel), *in_a_task.collect(), flush=True)
