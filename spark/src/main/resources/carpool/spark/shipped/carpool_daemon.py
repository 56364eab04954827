"""Starts PySpark's daemon for one application, among that application's files.

Spark keeps a daemon for as long as its executor lives. An executor here outlives many
applications, so the daemon ends by itself once it has no workers. Spark starts another if need be.
"""

import os
import signal

import carpool_checks
import carpool_classes
import carpool_spills
from pyspark import SparkFiles, daemon

FOLDER = os.path.dirname(os.path.abspath(__file__))
IDLE_SECONDS = 60


def end_if_idle(*_):
    try:
        os.waitpid(-1, os.WNOHANG)
    except ChildProcessError:
        raise SystemExit


def run_task(*streams, stock=daemon.worker_main):
    carpool_classes.begin_task()
    carpool_spills.begin_task()
    stock(*streams)


os.chdir(FOLDER)
carpool_checks.install()
carpool_classes.install_in_worker()
daemon.worker_main = run_task
SparkFiles.getRootDirectory = classmethod(lambda _: FOLDER)
signal.signal(signal.SIGALRM, end_if_idle)
signal.setitimer(signal.ITIMER_REAL, IDLE_SECONDS, IDLE_SECONDS)
daemon.manager()
