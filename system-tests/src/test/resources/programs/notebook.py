"""CARPOOL POOLDIR: does what a user of `carpool connect` does."""

import os
import socket
import subprocess
import sys

from pyspark.sql import SparkSession, functions as F

with socket.create_server(("127.0.0.1", 0)) as free:
    port = str(free.getsockname()[1])
command = [sys.argv[1], "connect", "--dir", sys.argv[2], "--port", port, "--python", sys.executable]
with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as connect:
    try:
        address = connect.stdout.readline().strip()
        spark = SparkSession.builder.remote(address).getOrCreate()
        odd = F.udf(lambda row: row % 2 == 1, "boolean")
        print(len(spark.table("parcels").where(odd("id")).toPandas()), "odd rows")
        spark.stop()
        try:
            SparkSession.builder.remote(address.split(";")[0]).create().range(1).count()
        except Exception as refusal:
            print(refusal)
    finally:
        connect.terminate()

# At a normal exit the refused session would spend ten minutes calling a server that has gone.
sys.stdout.flush()
os._exit(0)
