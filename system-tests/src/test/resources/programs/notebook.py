"""CARPOOL POOLDIR: does what a user of `carpool connect` does."""

import os
import subprocess
import sys
import uuid

from ports import reserve_port
from pyspark.sql import SparkSession, functions as F
from pyspark.sql.connect.proto import ReattachExecuteRequest


def answer_after_a_restart(client, session):
    """Asks after a first statement that the server has never had. Spark's answer would have it sent again."""
    request = ReattachExecuteRequest(session_id=session, operation_id=str(uuid.uuid4()))
    request.user_context.user_id = client._user_id or ""
    try:
        return str(next(client._stub.ReattachExecute(request, metadata=client._builder.metadata())))
    except Exception as refusal:
        return str(refusal)


def answer_to_another_setting() -> str:
    """The first line of a second command, which wants a setting that the running server lacks."""
    options = ["--port", str(reserve_port()), "--conf", "spark.sql.session.timeZone=Asia/Tokyo"]
    words = [sys.argv[1], "connect", "--dir", sys.argv[2], *options]
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as second:
        assert second.stdout
        line = next((line for line in second.stdout if "sc://" in line or "--conf" in line), "")
        second.terminate()
        return line


port = str(reserve_port())
command = [sys.argv[1], "connect", "--dir", sys.argv[2], "--port", port, "--python", sys.executable]
with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as connect:
    try:
        address = connect.stdout.readline().strip()
        spark = SparkSession.builder.remote(address).getOrCreate()
        odd = F.udf(lambda row: row % 2 == 1, "boolean")
        print(len(spark.table("parcels").where(odd("id")).toPandas()), "odd rows")
        for session in str(uuid.uuid4()), spark.session_id:
            assert "may or may not have run" in answer_after_a_restart(spark.client, session)
        spark.stop()
        print(answer_to_another_setting())
        try:
            SparkSession.builder.remote(address.split(";")[0]).create().range(1).count()
        except Exception as refusal:
            print(refusal)
    finally:
        connect.terminate()

# At a normal exit the refused session would spend ten minutes calling a server that has gone.
sys.stdout.flush()
os._exit(0)
