"""CARPOOL POOLDIR: one session's query exhausts the server's heap, and a new session then asks."""

import os
import subprocess
import sys
import traceback

from ports import reserve_port
from pyspark.sql import SparkSession

port = str(reserve_port())
command = [sys.argv[1], "connect", "--dir", sys.argv[2], "--port", port, "--python", sys.executable]
with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as connect:
    try:
        address = connect.stdout.readline().strip()
        session = SparkSession.builder.remote(address).create()
        print(len(session.range(3).collect()))
        # Spark folds this constant in the server.
        query = "SELECT repeat('x', 2000000000) AS text"
        asks = f"SparkSession.builder.remote(sys.argv[1]).create().sql({query!r}).collect()"
        with subprocess.Popen([sys.executable, "-c", f"import sys; from pyspark.sql import SparkSession; {asks}", address]) as greedy:
            said = next(line for line in connect.stderr if "Spark Connect server" in line)
            greedy.kill()
        print("is started again" in said and "spark.driver.memory" in said)
        if "is started again" in said:
            print(len(SparkSession.builder.remote(address).create().range(5).collect()))
    except Exception:
        traceback.print_exc(file=sys.stdout)
    finally:
        connect.terminate()

# At a normal exit a session that is still open would go on calling a server that has gone.
sys.stdout.flush()
os._exit(0)
