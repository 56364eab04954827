"""Sorting and grouping for PySpark's workers that give the same sequence on every node.

PySpark's own spill when the worker's resident size passes a limit. That size depends on the machine
and on what the worker ran before, and a spill changes the order of keys and regroups sums. These
spill when the records themselves weigh that much, by a rule that looks only at their values.
"""

import heapq
import itertools
import os
import shutil
import tempfile
import zlib
from typing import Any

import carpool_checks
from pyspark import shuffle
from pyspark.core.rdd import portable_hash
from pyspark.serializers import CPickleSerializer

OBJECT_BYTES = 64
WEIGHED_PARTS = 4
WEIGHED_DEPTH = 5
MOST_UNWEIGHED_RECORDS = 32
BLOCK_BYTES = 1 << 20
PIECE_VALUES = 100
MOST_ROUTED_THOUSANDS = 200
OVER_ANY_LIMIT_MEGABYTES = 1 << 20


def weigh(value, depth=WEIGHED_DEPTH):
    """Roughly its bytes in memory. A collection is judged by its first few parts."""
    if isinstance(value, (str, bytes, bytearray)):
        return OBJECT_BYTES + len(value)
    if isinstance(value, (int, float)) or depth == 0:
        return OBJECT_BYTES // 2
    if isinstance(value, tuple) and len(value) <= OBJECT_BYTES:
        return OBJECT_BYTES + sum(weigh(field, depth - 1) for field in value)
    if isinstance(value, (set, frozenset)):  # Which parts come first may depend on addresses.
        return OBJECT_BYTES * (1 + 2 * len(value))
    if isinstance(value, (tuple, list, dict)):
        parts = itertools.islice(value.items() if isinstance(value, dict) else value, WEIGHED_PARTS)
        weights = [weigh(part, depth - 1) for part in parts]
        return OBJECT_BYTES + len(value) * sum(weights) // max(1, len(weights))
    if hasattr(type(value), "nbytes"):
        return OBJECT_BYTES + value.nbytes
    return OBJECT_BYTES + weigh(tuple(getattr(value, "__dict__", {}).values()), depth - 1)


def rounds(records, most_bytes):
    """Cuts records into iterators of about that weight. Each must be used up before the next."""
    records = iter(records)

    def strides(record):
        total = 0
        while True:
            weight = weigh(record)
            # Light records stand for those that follow them, since weighing takes time.
            unweighed = min(MOST_UNWEIGHED_RECORDS, BLOCK_BYTES // 64 // weight)
            yield (record,)
            yield itertools.islice(records, unweighed)
            total += weight * (1 + unweighed)
            if total >= most_bytes or (record := next(records, records)) is records:
                return

    return (itertools.chain.from_iterable(strides(first)) for first in records)


class Runs:
    """Sorted runs, in one file of the executor's that goes when this object does."""

    def __init__(self):
        self.file: Any = None
        self.runs = []
        self.serializer = CPickleSerializer()

    def add(self, records):
        if self.file is None:
            folders = os.environ["SPARK_LOCAL_DIRS"].split(",")
            folder = max(folders, key=lambda each: shutil.disk_usage(each).free)
            self.file = tempfile.NamedTemporaryFile(dir=folder, prefix="python-spill-")
        self.runs.append([self._write(list(block)) for block in rounds(records, BLOCK_BYTES)])
        self.file.flush()

    def merge(self, last, key, reverse=False):
        """With a run that is still in memory. Ties come in the order of the runs."""
        return heapq.merge(*map(self._read, self.runs), last, key=key, reverse=reverse)

    def _write(self, block):
        start = self.file.tell()
        length = self.file.write(zlib.compress(self.serializer.dumps(block), 1))
        shuffle.DiskBytesSpilled += length
        return length, start

    def _read(self, run):
        for place in run:
            try:
                block = zlib.decompress(os.pread(self.file.fileno(), *place))
            except zlib.error as failure:
                raise carpool_checks.damaged("a sorted run has changed") from failure
            yield from self.serializer.loads(block)


class Sorter:
    """In place of ExternalSorter. It is stable."""

    def __init__(self, limit_megabytes, serializer=None):
        self.most_bytes = limit_megabytes * 2**20

    def sorted(self, records, key=None, reverse=False):
        runs = Runs()
        held: list = []
        for part in rounds(records, self.most_bytes):
            if held:
                runs.add(held)
                held.clear()
            held.extend(part)
            held.sort(key=key, reverse=reverse)
        return runs.merge(held, key, reverse) if runs.runs else held


class Merger:
    """In place of ExternalMerger. A total is taken to weigh as much as all that went into it."""

    def __init__(self, aggregator, limit_megabytes=512, serializer=None):
        self.aggregator = aggregator
        self.most_bytes = limit_megabytes * 2**20
        self.totals = {}
        self.spilled = Runs()

    def mergeValues(self, pairs):
        self._fold(pairs, self.aggregator.createCombiner, self.aggregator.mergeValue)

    def mergeCombiners(self, pairs):
        self._fold(pairs, lambda total: total, self.aggregator.mergeCombiners)

    def items(self):
        return self._merged() if self.spilled.runs else iter(self.totals.items())

    def _fold(self, pairs, first, merge):
        totals = self.totals
        for part in rounds(pairs, self.most_bytes):
            if totals:
                self.spilled.add(self._run())
                totals.clear()
            for key, value in part:
                totals[key] = merge(totals[key], value) if key in totals else first(value)

    def _run(self):
        """In the order of the keys' hashes, since keys need not be comparable."""
        return iter(sorted(self.totals.items(), key=hash_of_key))

    def _merged(self):
        merged = self.spilled.merge(self._run(), hash_of_key)
        for _, alike in itertools.groupby(merged, hash_of_key):
            yield from self._gather(alike).items()

    def _gather(self, pairs):
        totals: dict = {}
        merge = self.aggregator.mergeCombiners
        for key, total in pairs:
            totals[key] = merge(totals[key], total) if key in totals else total
        return totals


class GroupBy(Merger):
    """In place of ExternalGroupBy. Its totals are lists, and even one of them need not fit."""

    def mergeCombiners(self, pairs):
        super().mergeCombiners(in_pieces(pairs))

    def _run(self):
        return in_pieces(super()._run())

    def _gather(self, pairs):
        groups: dict = {}
        for key, piece in pairs:
            if key in groups:
                groups[key].append(piece)
            else:
                groups[key] = shuffle.ExternalListOfList([piece])
        return groups


def hash_of_key(pair):
    return portable_hash(pair[0])


def in_pieces(groups):
    for key, values in groups:
        for start in range(0, len(values), PIECE_VALUES):
            yield key, values[start : start + PIECE_VALUES]


class RoutingGauge:
    """In place of get_used_memory, which partitionBy asks after each thousand records it holds."""

    def __init__(self):
        self.thousands = 0

    def __call__(self):
        self.thousands += 1
        return 0 if self.thousands % MOST_ROUTED_THOUSANDS else OVER_ANY_LIMIT_MEGABYTES


def begin_task():
    """Pickled functions name these, so they get what the module has when they are opened."""
    shuffle.ExternalSorter, shuffle.ExternalMerger, shuffle.ExternalGroupBy = Sorter, Merger, GroupBy
    shuffle.get_used_memory = RoutingGauge()
