"""Names the classes that are pickled by value after their definitions, and not at random.

A script's own class travels inside each pickle that uses it, with an id by which a process knows it
again. A random id would give a stage another digest in every attempt, and its replicas other bytes.
"""

import collections
import hashlib
import threading

from pyspark.cloudpickle import cloudpickle


class ClassIds:
    """Classes that are defined differently never share an id, even if they are of two programs."""

    def __init__(self, tells_twins_apart):
        self.tells_twins_apart = tells_twins_apart
        self.twins = collections.Counter()
        self.lock = threading.RLock()
        self.is_digesting = False

    def __call__(self, definition):
        with self.lock:
            known = cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS.get(definition)
            if known or self.is_digesting:
                return known
            name = self._digest(definition)
            if self.tells_twins_apart:
                self.twins[name] += 1
                name += f"-{self.twins[name]}"
            cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS[definition] = name
            cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID[name] = definition
            return name

    def _digest(self, definition):
        self.is_digesting = True
        try:
            return hashlib.sha256(cloudpickle.dumps(definition)).hexdigest()[:32]
        finally:
            self.is_digesting = False


def install(tells_twins_apart):
    """A worker must not count classes that are defined alike: its earlier tasks would show."""
    cloudpickle._get_or_create_tracker_id = ClassIds(tells_twins_apart)
