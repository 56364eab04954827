"""FOLDER SERVER...: two sessions add modules of one name, and a third adds none.

The server is `carpool connect`, or stock Spark's `spark-submit`. Either is given a file to ship.
"""

import contextlib
import os
import pathlib
import subprocess
import sys
import traceback
import zipfile

from ports import reserve_port
from pyspark import SparkFiles
from pyspark.sql import SparkSession, functions as F

folder = pathlib.Path(sys.argv[1])


def written(name, text):
    (folder / name).parent.mkdir(parents=True, exist_ok=True)
    (folder / name).write_text(text)
    return str(folder / name)


def rate(_):
    import rules

    return rules.RATE


def fetched(session: SparkSession, number: int) -> set[int]:
    """What a function finds that keeps the number in its working folder, unless one is there already."""

    def fetch_once(_: int) -> int:
        with contextlib.suppress(FileExistsError):
            os.symlink(str(number), "fetched")
        return int(os.readlink("fetched"))

    return {row[0] for row in session.range(0, 6, 1, 6).select(F.udf(fetch_once, "int")("id")).collect()}


def working_folders(session: SparkSession) -> set[str]:
    """Every session's query has the same shuffle. Each executor's folders have a parent of their own."""
    here = F.udf(lambda _: os.getcwd())
    return {row[0] for row in session.range(0, 6, 1, 6).select(here("id")).repartition(2).collect()}


port = str(reserve_port())
is_stock = sys.argv[2].endswith("spark-submit")
command = [*sys.argv[2:], "--files", written("shipped/rates.txt", "5")]
if is_stock:
    server = "org.apache.spark.sql.connect.service.SparkConnectServer"
    binding = "spark.connect.grpc.binding"
    command += ["--conf", f"{binding}.address=127.0.0.1", "--conf", f"{binding}.port={port}"]
    command += ["--class", server, "spark-internal"]
else:
    command += ["--port", port, "--python", sys.executable]
with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as connect:
    try:
        address = f"sc://127.0.0.1:{port}" if is_stock else connect.stdout.readline().strip()
        sessions = [SparkSession.builder.remote(address).create() for _ in range(3)]
        print([fetched(session, number) for number, session in enumerate(sessions)])
        first, second = map(working_folders, sessions[:2])
        print("shared folders:", len(first & second))
        for number in (0, 1):
            sessions[number].addArtifacts(written(f"{number}/rules.py", f"RATE = {number}"), pyfile=True)
        first |= working_folders(sessions[0])
        print("replaced folders:", len(first) - len(set(map(os.path.dirname, first))))
        for session in sessions[:2]:
            # The two queries have the same shuffle, but for the module.
            rates = session.range(1).select(F.udf(rate, "int")("id").alias("rate")).repartition(2)
            print(rates.collect()[0].rate)
        depots = written("depots.csv", "name\noslo\nbergen\n")
        print([session.read.csv(depots, header=True).count() for session in sessions])
        # Of two zips with the same module, the later one prevails.
        for name in ("base", "patch"):
            with zipfile.ZipFile(folder / f"{name}.zip", "w") as library:
                library.writestr("tariff.py", f"NAME = '{name}'")
            sessions[0].addArtifacts(str(folder / f"{name}.zip"), pyfile=True)
        print(sessions[0].range(1).select(F.udf(lambda _: __import__("tariff").NAME)("id")).first()[0])
        # A session's own file takes the place of the one that was shipped.
        sessions[1].addArtifacts(written("own/rates.txt", "7"), file=True)
        own = F.udf(lambda _: open(SparkFiles.get("rates.txt")).read())
        print(sessions[1].range(1).select(own("id")).first()[0], sessions[1].read.csv(depots).count())
        if not is_stock:
            assert sessions[2].range(1).select(own("id")).first()[0] == "5"
        for session in sessions:
            session.stop()
    except Exception:
        traceback.print_exc(file=sys.stdout)
    finally:
        connect.terminate()

# At a normal exit a session that is still open would go on calling a server that has gone.
sys.stdout.flush()
os._exit(0)
