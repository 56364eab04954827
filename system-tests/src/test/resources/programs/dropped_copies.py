"""CARPOOL POOLDIR FOLDER: a notebook goes on reading files whose copies in the pool have been dropped."""

import os
import re
import subprocess
import sys
import time
import traceback
from pathlib import Path

from ports import reserve_port
from pyspark.sql import SparkSession

launcher, pool, folder = sys.argv[1:]


def carpool(*words: str) -> str:
    return subprocess.check_output([launcher, *words, "--dir", pool], text=True)


def blobs() -> set[Path]:
    return {path for path in Path(pool).glob("nodes/*/blobs/*") if path.is_file()}


def copies() -> set[str]:
    return set(re.findall(r"_files_\w+", carpool("tables")))


def read_after_a_drop(session: SparkSession) -> None:
    earlier, others, paths = blobs(), copies(), [f"{folder}/listed", f"{folder}/unlisted"]
    for rows, path in enumerate(paths, 1001):
        session.range(rows).write.parquet(path)
    time.sleep(3)  # The cache takes no file that has just changed.
    cached, plain = (session.read.parquet(path).groupBy().sum("id") for path in paths)
    print(cached.collect()[0][0], plain.collect()[0][0])
    # Its first stage goes to the driver at once, and runs only after the drop.
    lazy = session.read.parquet(paths[1]).groupBy("id").count().localCheckpoint(eager=False)
    cached.cache()
    own = copies() - others
    print(sorted("_lake_" in copy for copy in own))
    for copy in own:
        carpool("drop", copy)
    for blob in blobs() - earlier:  # As the nodes would, a while later.
        blob.unlink(missing_ok=True)
    print(cached.collect()[0][0], plain.where("`sum(id)` > 0").collect()[0][0])
    assert lazy.groupBy().sum("id").collect()[0][0] == 501501


port = str(reserve_port())
settings = ["--port", port, "--python", sys.executable, "--conf", f"spark.carpool.cache={folder}/listed"]
with subprocess.Popen([launcher, "connect", "--dir", pool, *settings], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as connect:
    try:
        assert connect.stdout
        read_after_a_drop(SparkSession.builder.remote(connect.stdout.readline().strip()).create())
    except Exception:
        traceback.print_exc(file=sys.stdout)
    finally:
        connect.terminate()

# At a normal exit a session that is still open would go on calling a server that has gone.
sys.stdout.flush()
os._exit(0)
