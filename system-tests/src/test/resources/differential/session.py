"""Runs steps, which are Python expressions, in one Spark session.

The same code serves Carpool and stock Spark. Run as a program, `session.py SOCKET FOLDER` takes its
steps from a Unix socket, so that they run in a classic session and not through Spark Connect.
"""

import os
import sys
import time
from multiprocessing.connection import Client

from pyspark.sql import SparkSession, functions as F


class Session:
    """`folder` is where steps may write files. `fresh` makes another session on the same tables."""

    def __init__(self, spark, folder, fresh):
        self.spark = spark
        self.fresh = fresh
        self.others = []  # PySpark can deadlock when a Connect session is garbage.
        self.names = dict(spark=spark, sql=spark.sql, F=F, folder=folder, frames={})
        self.names.update(rows=rows, state=self.state, job=self.job, dynamically=self.dynamically)
        self.names.update(with_setting=self.with_setting)

    def run(self, code):
        """Gives ("ok", value) or ("refused", message). Only plain data counts as a value."""
        try:
            value = eval(code, self.names)
        except Exception as error:
            return "refused", f"{type(error).__name__}: {error}"
        return "ok", value if isinstance(value, (list, dict, bool, int, str)) else None

    def state(self, prefix, databases):
        """The columns and rows of each table whose name, or whose database's, has the prefix."""
        listed = [("default", f"{prefix}*")]
        listed += [(name, "*") for name in databases if self.spark.catalog.databaseExists(name)]
        names = [
            f"{database}.{table.tableName}"
            for database, pattern in listed
            for table in self.spark.sql(f"SHOW TABLES IN {database} LIKE '{pattern}'").collect()
            if not table.isTemporary
        ]
        state = {name: [self.spark.table(name).schema.simpleString()] for name in names}
        if names:
            every = [f"SELECT '{name}', to_json(struct(*)) FROM {name}" for name in names]
            for name, row in sorted(self.spark.sql(" UNION ALL ".join(every)).collect()):
                state[name].append(row)
        return state

    def job(self, statements):
        """The rows of an SQL job, which has a session of its own."""
        other = self.fresh()
        self.others.append(other)
        for statement in statements[:-1]:
            other.sql(statement)
        return rows(other.sql(statements[-1]))

    def dynamically(self, write):
        self.with_setting("spark.sql.sources.partitionOverwriteMode", "dynamic", write)

    def with_setting(self, key, value, action):
        before = self.spark.conf.get(key)
        self.spark.conf.set(key, value)
        try:
            return action()
        finally:
            self.spark.conf.set(key, before)


def rows(frame):
    """The frame's columns, and then its rows."""
    return [frame.schema.simpleString()] + sorted(repr(tuple(row)) for row in frame.collect())


def serve(socket, folder):
    # PySpark gives timestamps in the zone of its process, and a program has the pool's.
    os.environ["TZ"] = "UTC"
    time.tzset()
    spark = SparkSession.builder.getOrCreate()
    session = Session(spark, folder, spark.newSession)
    with Client(socket) as line:
        while (code := line.recv()) is not None:
            line.send(session.run(code))


if __name__ == "__main__":
    serve(*sys.argv[1:])
