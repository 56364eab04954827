"""CARPOOL POOLDIR SCRATCH: a notebook's server is paused during the second INSERT of one statement."""

import contextlib
import os
import signal
import subprocess
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ports import reserve_port
from pyspark.sql import SparkSession

CARPOOL, POOL, SCRATCH = sys.argv[1:]
BEGUN, MAY_END = f"{SCRATCH}/begun", f"{SCRATCH}/may-end"
SECONDS_TO_EXPIRE_A_SESSION, SECONDS_TO_COLLECT_A_BLOB = 9, 25


def held(number: int) -> int:
    open(BEGUN, "w").close()
    while not os.path.exists(MAY_END):
        time.sleep(0.1)
    return number


def server_process() -> int:
    """Of this pool's processes for programs, the one that has threads of Spark Connect."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            words = (process / "cmdline").read_bytes()
            if b"ApplicationMain" in words and POOL.encode() in words:
                for thread in (process / "task").iterdir():
                    with contextlib.suppress(OSError):
                        if "grpc" in (thread / "comm").read_text():
                            return int(process.name)
    raise LookupError("the server has no process")


def insert_through_a_pause(session: SparkSession) -> None:
    session.udf.register("held", held, "long")
    for table in "ab":
        session.range(1).write.saveAsTable(table)
    session.range(0, 100, 1, 1).createOrReplaceTempView("source")
    statement = "FROM source INSERT INTO a SELECT id INSERT INTO b SELECT held(id) + 1000"
    inserts = ThreadPoolExecutor().submit(session.sql, statement)
    deadline = time.monotonic() + 120
    while not os.path.exists(BEGUN) and not inserts.done():
        assert time.monotonic() < deadline, "the second INSERT did not start"
        time.sleep(0.1)
    server = server_process()
    os.kill(server, signal.SIGSTOP)
    time.sleep(SECONDS_TO_EXPIRE_A_SESSION)
    os.kill(server, signal.SIGCONT)
    time.sleep(SECONDS_TO_COLLECT_A_BLOB)
    Path(MAY_END).touch()
    inserts.result(240)
    print([session.table(table).count() for table in "ab"])


port = str(reserve_port())
command = [CARPOOL, "connect", "--dir", POOL, "--port", port, "--python", sys.executable]
with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as connect:
    try:
        assert connect.stdout
        insert_through_a_pause(SparkSession.builder.remote(connect.stdout.readline().strip()).create())
    except Exception:
        traceback.print_exc(file=sys.stdout)
    finally:
        connect.terminate()

# At a normal exit a session that is still open would go on calling a server that has gone.
sys.stdout.flush()
os._exit(0)
