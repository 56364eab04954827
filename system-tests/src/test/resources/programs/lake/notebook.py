"""COMMAND...: starts `carpool connect`, and saves and reads a table through it."""

import subprocess
import sys
from pathlib import Path

from pyspark.sql import SparkSession

sys.path.append(str(Path(__file__).parents[1]))
from ports import reserve_port

port = reserve_port()
with subprocess.Popen([*sys.argv[1:], f"--port={port}"], stdout=subprocess.PIPE, text=True) as server:
    try:
        assert server.stdout
        spark = SparkSession.builder.remote(server.stdout.readline().strip()).getOrCreate()
        spark.range(10).write.saveAsTable("from_notebook")
        print(spark.catalog.currentCatalog(), spark.sql("SELECT sum(id) FROM from_notebook").collect()[0][0])
        spark.stop()
    finally:
        server.terminate()
