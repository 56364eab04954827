"""CARPOOL POOLDIR: a session shuffles, and stays connected until the nodes have deleted that stage."""

import glob
import os
import subprocess
import sys
import time
import traceback

from ports import reserve_port
from pyspark.sql import SparkSession


def stages():
    return set(glob.glob(f"{sys.argv[2]}/**/stages/{'[0-9a-f]' * 32}", recursive=True))


def shuffle():
    print(len(session.sql("SELECT id % 1000, max(seal) FROM parcels GROUP BY 1").collect()), "rows")


earlier = stages()
port = str(reserve_port())
command = [sys.argv[1], "connect", "--dir", sys.argv[2], "--port", port, "--python", sys.executable]
with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as connect:
    try:
        session = SparkSession.builder.remote(connect.stdout.readline().strip()).create()
        shuffle()
        deadline = time.monotonic() + 90
        while stages() - earlier and time.monotonic() < deadline:
            time.sleep(0.5)
        print("stages left:", len(stages() - earlier))
        shuffle()
    except Exception:
        traceback.print_exc(file=sys.stdout)
    finally:
        connect.terminate()

# At a normal exit a session that is still open would go on calling a server that has gone.
sys.stdout.flush()
os._exit(0)
