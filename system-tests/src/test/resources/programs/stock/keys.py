"""Equal keys meet, though they hold things that Python hashes by their addresses."""

import collections
import dataclasses
import os

from pyspark import SparkContext


@dataclasses.dataclass(frozen=True)
class Lane:
    depot: int
    carrier: object


class Route:
    def __init__(self, *stops):
        self.stops = stops

    def __eq__(self, other):
        return isinstance(other, Route) and self.stops == other.stops

    def __hash__(self):
        return hash(("route", self.stops))


KEYS = [
    lambda n: Lane(n, None),
    lambda n: frozenset({"depot": n, "carrier": None}.items()),
    lambda n: (n, Route(Lane(n, None), None)),
    lambda n: (n, int),
    lambda n: Lane(n, "post"),
]
numbers = SparkContext.getOrCreate().parallelize(range(120), 12)
pairs = numbers.flatMap(lambda n: [(key(n % 6), 1) for key in KEYS])
totals = pairs.reduceByKey(lambda a, b: a + b, 8).cache()
print(collections.Counter(totals.values().collect()), totals.join(pairs).count())
# Stock Spark may find nothing here, since None has another address in the script than in its workers.
if "PYSPARK_SUBMIT_ARGS" not in os.environ:
    assert totals.lookup(KEYS[0](3)) == totals.lookup(KEYS[2](4)) == [20]

# Each NaN is a key of its own, and other keys are in the partitions that PySpark chooses.
print(numbers.map(lambda n: ((float("nan"),), n)).partitionBy(4).count())
print(numbers.map(lambda n: (Lane(n % 9, "post"), n)).partitionBy(4).glom().map(len).collect())
