"""Gives a class that is pickled by value the same bytes in every attempt and on every node.

A script's own class travels inside each pickle that uses it, with an id by which a process knows it
again. A random id would give a stage another digest in every attempt, and its replicas other bytes.
"""

import collections
import copyreg
import hashlib
import io
import pickle
import sys
import threading

from pyspark.cloudpickle import cloudpickle

IDS = cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS
STOCK_REDUCER = cloudpickle.Pickler.reducer_override
IMMUTABLE_TYPE, HEAP_TYPE = 1 << 8, 1 << 9

pickled_in_this_task: dict = {}


class DefinitionPickler(pickle._Pickler):
    """Which equal strings are one object depends on what a process ran before. Here all are."""

    def __init__(self, file):
        super().__init__(file, cloudpickle.DEFAULT_PROTOCOL)
        self.stock = cloudpickle.Pickler(file)
        self.dispatch_table = self.stock.dispatch_table

    def save(self, value, save_persistent_id=True):
        super().save(sys.intern(value) if type(value) is str else value, save_persistent_id)  # type: ignore[misc]

    def reducer_override(self, value):
        if isinstance(value, type) and is_by_value(value):
            # Else the first instance that is pickled adds to the class.
            copyreg._slotnames(value)  # type: ignore[attr-defined]
            for each in filter(is_by_value, value.__mro__):
                each.__module__ = sys.intern(each.__module__)
        return STOCK_REDUCER(self.stock, value)


def is_by_value(definition):
    is_ordinary = definition.__flags__ & (HEAP_TYPE | IMMUTABLE_TYPE) == HEAP_TYPE
    return is_ordinary and not cloudpickle._should_pickle_by_reference(definition)


def pickled(definition):
    out = io.BytesIO()
    DefinitionPickler(out).dump(definition)
    return out.getvalue()


class ClassIds:
    """Classes that are defined differently never share an id, even if they are of two programs."""

    def __init__(self, tells_twins_apart):
        self.tells_twins_apart = tells_twins_apart
        self.twins: collections.Counter = collections.Counter()
        self.lock = threading.RLock()
        self.is_digesting = False

    def __call__(self, definition):
        with self.lock:
            known = IDS.get(definition)
            if known or self.is_digesting:
                return known
            name = self._digest(definition)
            if self.tells_twins_apart:
                self.twins[name] += 1
                name += f"-{self.twins[name]}"
            IDS[definition] = name
            cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID[name] = definition
            return name

    def _digest(self, definition):
        self.is_digesting = True
        try:
            return hashlib.sha256(pickled(definition)).hexdigest()[:32]
        finally:
            self.is_digesting = False


def reduce_in_worker(pickler, value):
    if not (isinstance(value, type) and is_by_value(value)):
        return STOCK_REDUCER(pickler, value)
    if value not in pickled_in_this_task:
        pickled_in_this_task[value] = pickled(value)
    return pickle.loads, (pickled_in_this_task[value],)


def install_in_script():
    cloudpickle._get_or_create_tracker_id = ClassIds(tells_twins_apart=True)


def install_in_worker():
    """A worker must not count classes that are defined alike: its earlier tasks would show."""
    cloudpickle._get_or_create_tracker_id = ClassIds(tells_twins_apart=False)
    cloudpickle.Pickler.reducer_override = reduce_in_worker


def begin_task():
    pickled_in_this_task.clear()
