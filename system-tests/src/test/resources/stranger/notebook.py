"""CARPOOL POOLDIR HOLDS: uses two `carpool connect`s, and prints what each token opens."""

import contextlib
import os
import select
import socket
import subprocess
import sys
from pathlib import Path

import grpc
from holds import hold
from pyspark.sql import SparkSession

sys.path.append(str(Path(__file__).resolve().parents[1] / "programs"))
from ports import reserve_port

carpool, pool, holds = sys.argv[1:]


@contextlib.contextmanager
def connect(port):
    command = [carpool, "connect", "--port", str(port), "--python", sys.executable]
    environment = dict(os.environ, CARPOOL_DIR=pool)
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process.stdout.readline().strip()
            hold(holds)
        finally:
            process.kill()


def opens(address, port):
    """Whether the token in the address is taken at that port."""
    name, token = address.split(";")[1].split("=")
    headers = [(name, token), ("authorization", "Bearer " + token)]
    with grpc.insecure_channel(f"127.0.0.1:{port}") as channel:
        try:
            channel.unary_unary("/spark.connect.SparkConnectService/Config")(b"", metadata=headers)
        except grpc.RpcError as error:
            return error.code() != grpc.StatusCode.UNAUTHENTICATED
    return True


first, second = reserve_port(), reserve_port()
squatters = []
with contextlib.suppress(OSError):
    squatters.append(socket.create_server(("::1", first), family=socket.AF_INET6))

with connect(second) as other:
    with connect(first) as address:
        print("host:", address.split("/")[2].split(":")[0], flush=True)
        spark = SparkSession.builder.remote(address).getOrCreate()
        # Many times a stream's window, in each direction.
        wide = spark.createDataFrame([(str(i) * 2000,) for i in range(2000)], "text string")
        print("characters:", sum(len(row.text) for row in wide.collect()))
        spark.stop()
        print("squatter was called:", bool(select.select(squatters, [], [], 0)[0]))
        print("opens its own port:", opens(address, first))
        print("opens another's port:", opens(address, second))
    with connect(first):
        print("opens its port after its end:", opens(address, first))
sys.stdout.flush()
os._exit(0)
