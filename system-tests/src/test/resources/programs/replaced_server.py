"""CARPOOL POOL: `connect` commands sleep while their notebook server ends, and others start it again."""

import os
import signal
import subprocess
import sys
import time

from ports import reserve_port
from pyspark.sql import SparkSession

CARPOOL, POOL = sys.argv[1:]


def connect(*options: str) -> tuple[subprocess.Popen[str], str]:
    words = ["setpriv", "--pdeathsig", "KILL", CARPOOL, "connect", "--dir", POOL, "--port", str(reserve_port()), "--python", sys.executable]
    command = subprocess.Popen([*words, *options], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, start_new_session=True)
    assert command.stdout is not None
    return command, command.stdout.readline().strip()


def sleep_until_the_server_has_ended(command: subprocess.Popen[str]) -> None:
    os.killpg(command.pid, signal.SIGSTOP)
    while "connect" in subprocess.check_output([CARPOOL, "queues", "--dir", POOL], text=True):
        time.sleep(1)


owner, _ = connect("--conf", "spark.team=finance")
guest, address = connect()
os.killpg(owner.pid, signal.SIGKILL)
sleep_until_the_server_has_ended(guest)
os.killpg(guest.pid, signal.SIGCONT)
session = SparkSession.builder.remote(address).create()
print(session.conf.get("spark.team", "none"))
session.stop()

sleep_until_the_server_has_ended(guest)
stranger, _ = connect()
os.killpg(guest.pid, signal.SIGCONT)
print("other options" in guest.communicate(timeout=120)[1], guest.returncode)
stranger.terminate()
stranger.wait()
