"""Gives an RDD's key the same hash in every process, or else notices that it has not.

The hash of a class comes from its address, and before Python 3.12 so does that of None. PySpark
allows only for None, and only in tuples. A key that holds neither keeps the hash that PySpark gives it.
"""

import dis
import functools
import pickle
import types

from pyspark.core import rdd
from pyspark.serializers import CloudPickleSerializer

HASH_OF_NONE = 0xFCA86420  # As in Python 3.12.
PLAIN = frozenset({bool, bytes, float, int, str})


class Hashed:
    def __init__(self, value):
        self.value = value

    def __hash__(self):
        return self.value


def hash_by_value(key):
    return hash(key if type(key) in PLAIN else stand_in(key))


def stand_in(part):
    """Something whose hash depends on no address, and is the same for equal parts."""
    if type(part) in PLAIN:
        return part
    if part is None:
        return HASH_OF_NONE
    method = type(part).__hash__
    if method is tuple.__hash__:
        return tuple(map(stand_in, part))
    if method is frozenset.__hash__:
        return frozenset(Hashed(hash_by_value(member)) for member in part)
    if isinstance(method, types.FunctionType):
        return Hashed(with_our_hash(method)(part))
    if method is object.__hash__ and isinstance(part, (type, types.FunctionType)):
        return part.__name__
    return part


@functools.lru_cache(maxsize=1024)
def with_our_hash(method):
    """A __hash__ method that calls hash_by_value for hash. One that remembers its result must not."""
    code = method.__code__
    stores = any(step.opname in ("STORE_ATTR", "STORE_SUBSCR") for step in dis.get_instructions(code))
    if stores or any("setattr" in name for name in code.co_names + code.co_varnames + code.co_freevars):
        return method
    names = {"hash": hash_by_value, **method.__globals__}
    ours = types.FunctionType(code, names, method.__name__, method.__defaults__, method.__closure__)
    ours.__kwdefaults__ = method.__kwdefaults__
    return ours


def checked(partitions, index, pairs):
    """A key that equals no other, such as NaN, is a group of its own in any partition."""
    for pair in pairs:
        key = pair[0]
        if type(key) not in PLAIN and rdd.portable_hash(key) % partitions != index:
            if pickle.loads(CloudPickleSerializer().dumps(key)) == key:
                raise ValueError(
                    f"a key of the class {type(key).__name__} has another hash on each node, so equal keys would "
                    "not meet. Let __hash__ return hash() of a tuple of its fields, or use a tuple as the key"
                )
        yield pair


def partition_by(pairs, numPartitions, partitionFunc=rdd.portable_hash, stock=rdd.RDD.partitionBy):
    routed = stock(pairs, numPartitions, partitionFunc)
    if routed is pairs or partitionFunc is not rdd.portable_hash:
        return routed
    check = functools.partial(checked, routed.partitioner.numPartitions)
    return routed.mapPartitionsWithIndex(check, preservesPartitioning=True)


def install():
    rdd.hash = hash_by_value  # That module uses it only for the last step of portable_hash.
    rdd.RDD.partitionBy = partition_by
