"""TABLE QUERIES CARPOOL...: audits a ledger through `carpool connect`, several times.

After an error it makes a new session at the same address, as the guide says to.
"""

import os
import socket
import subprocess
import sys
import time

from pyspark.sql import SparkSession, functions as F

MOST_SESSIONS = 10
table, queries, *carpool = sys.argv[1:]

# Kept, because PySpark 4.1 can deadlock if it collects an old session during a new one's query.
lost: list = []


def audited(seals):
    if len(seals) != 4 or sum(seals) != 0:
        raise ValueError("UNBALANCED_PARCEL")
    return len(seals)


def ask(spark):
    parcels = spark.table(table).groupBy("parcel").agg(F.collect_list("seal").alias("seals"))
    legs = parcels.select("parcel", F.udf(audited, "long")("seals").alias("legs")).toPandas()
    print("answer:", legs["legs"].sum(), "rows of", legs["parcel"].nunique(), "parcels", flush=True)


def visit(connect):
    address = connect.stdout.readline().strip()
    left = int(queries)
    for _ in range(MOST_SESSIONS):
        if not address or connect.poll() is not None:
            break
        spark = None
        try:
            spark = SparkSession.builder.remote(address).getOrCreate()
            while left:
                ask(spark)
                left -= 1
            return 0
        except Exception as error:
            print("lost:", " ".join(str(error).split())[:2000], flush=True)
            if spark:
                spark.stop()  # Or PySpark would keep it as the default.
                lost.append(spark)
            time.sleep(2)
    return 1


# Keeps the port from all who ask for any free one. The command, which names it, can listen.
reservation = socket.socket()
reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
reservation.bind(("127.0.0.1", 0))
port = str(reservation.getsockname()[1])
# It must end with this process, however that ends, or it would keep the server for ever.
command = ["setpriv", "--pdeathsig", "KILL", *carpool, "connect", "--port", port, "--python", sys.executable]
# At a normal exit, a lost session would spend ten minutes calling a server that has gone.
os._exit(visit(subprocess.Popen(command, stdout=subprocess.PIPE, text=True)))
