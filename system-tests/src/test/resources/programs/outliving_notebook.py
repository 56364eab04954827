"""CARPOOL POOLDIR GATE: one session inserts rows through the loss of the driver, and then uses its view."""

import os
import subprocess
import sys
import time
import traceback
from pathlib import Path

from ports import reserve_port
from pyspark.sql import SparkSession

CARPOOL, POOL, GATE = sys.argv[1:]
SECONDS_TO_COLLECT_A_BLOB = 25


def held(number: int) -> int:
    Path(GATE, "reached").touch()
    while not Path(GATE, "open").exists():
        time.sleep(0.1)
    time.sleep(SECONDS_TO_COLLECT_A_BLOB if number == 0 else 0)
    return number


def insert(session: SparkSession) -> None:
    session.udf.register("held", held, "long")
    for table in "ab":
        session.range(1).write.saveAsTable(table)
    session.range(0, 100, 1, 1).createOrReplaceTempView("source")
    session.sql("FROM source INSERT INTO a SELECT id INSERT INTO b SELECT held(id) + 1000")
    print([len(session.table(table).collect()) for table in ("a", "b", "source")])


port = str(reserve_port())
command = [CARPOOL, "connect", "--dir", POOL, "--port", port, "--python", sys.executable]
with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as connect:
    try:
        assert connect.stdout
        insert(SparkSession.builder.remote(connect.stdout.readline().strip()).create())
    except Exception:
        traceback.print_exc(file=sys.stdout)
    finally:
        connect.terminate()

# At a normal exit a session that is still open would go on calling a server that has gone.
sys.stdout.flush()
os._exit(0)
