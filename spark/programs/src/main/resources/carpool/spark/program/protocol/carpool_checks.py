"""Verifies the temporary files that PySpark writes and reads again, in a script and in its workers."""

import importlib.machinery
import io
import os
import pickle
import shutil
import struct
import types
import zlib

from pyspark import Broadcast, SparkContext, shuffle

FOLDER = os.path.dirname(os.path.abspath(__file__))

# The length and the CRC-32 of a broadcast's pickle follow it. Packer.scala reads them too.
TRAILER = struct.Struct(">QI")


def shipped(name):
    """The path of this process's copy of one of the job's files."""
    return os.path.join(FOLDER, name)


class DamagedFile(BaseException):
    """Not an Exception, since a program must not take it for an error in one of its records."""


def damaged(what):
    """Also leaves word for the JVM, which then blames the node whatever the program catches."""
    try:
        open(shipped(".damaged"), "w").close()
    except OSError:
        pass
    return DamagedFile(f"a temporary file was damaged on the disk: {what}")


class Summing:
    """Passes writes on to a file, and keeps their length and checksum."""

    def __init__(self, file=None):
        self.file, self.length, self.checksum = file, 0, 0

    def write(self, data):
        data = pickle.PickleBuffer(data).raw()
        self.length += len(data)
        self.checksum = zlib.crc32(data, self.checksum)
        return self.file.write(data) if self.file else len(data)

    def __getattr__(self, name):
        return getattr(self.file, name)

    def trailer(self):
        return TRAILER.pack(self.length, self.checksum)


class BroadcastFile(Summing):
    def close(self):
        self.file.write(self.trailer())
        self.file.close()


def dump_broadcast(broadcast, value, file, stock=Broadcast.dump):
    stock(broadcast, value, BroadcastFile(file))


def load_broadcast(broadcast, path):
    with open(path, "rb") as file:
        data = file.read()
    found = Summing()
    found.write(memoryview(data)[: -TRAILER.size])
    if found.trailer() != data[-TRAILER.size :]:
        raise damaged("the value of a broadcast has changed")
    return broadcast.load(io.BytesIO(data))


def send_collection(context, data, serializer, reader_func, server_func, stock=SparkContext._serialize_to_jvm):
    """`parallelize` hands its records to the JVM in a file, which is verified once that has read it."""
    written = Summing()

    def dump_stream(records, file):
        written.file = file
        serializer.dump_stream(records, written)

    def read(path):
        records, found = reader_func(path), Summing()
        with open(path, "rb") as file:
            shutil.copyfileobj(file, found)
        if found.trailer() != written.trailer():
            raise damaged("the records given to parallelize have changed")
        return records

    return stock(context, data, types.SimpleNamespace(dump_stream=dump_stream), read, server_func)


def values_of_group(group, stock=shuffle.ExternalListOfList.__iter__):
    """Each block of a large group's file has zlib's checksum, but PySpark would miss a lost block."""
    count = 0
    try:
        for count, value in enumerate(stock(group), 1):  # noqa: B007
            yield value
    except zlib.error as failure:
        raise damaged("the values of a group have changed") from failure
    if count != len(group):
        raise damaged("some values of a group are missing")


def cache_bytecode(loader, path, data, stock=importlib.machinery.SourceFileLoader.set_data, **options):
    """Python never verifies its compiled copies of modules, so the job's own modules get none."""
    if not os.path.abspath(path).startswith(FOLDER + os.sep):
        stock(loader, path, data, **options)


def install():
    Broadcast.dump, Broadcast.load_from_path = dump_broadcast, load_broadcast
    SparkContext._serialize_to_jvm = send_collection
    shuffle.ExternalListOfList.__iter__ = values_of_group
    importlib.machinery.SourceFileLoader.set_data = cache_bytecode  # type: ignore[assignment]
    shutil.rmtree(os.path.join(FOLDER, "__pycache__"), ignore_errors=True)
