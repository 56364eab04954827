"""Starts PySpark's daemon for one application, among that application's files.

Spark keeps a daemon for as long as its executor lives. An executor here outlives many
applications, so the daemon ends by itself once it has no workers. Spark starts another if need be.
"""

import os
import signal

from pyspark import SparkFiles, daemon

FOLDER = os.path.dirname(os.path.abspath(__file__))
IDLE_SECONDS = 60


def end_if_idle(*_):
    try:
        os.waitpid(-1, os.WNOHANG)
    except ChildProcessError:
        raise SystemExit


os.chdir(FOLDER)
SparkFiles.getRootDirectory = classmethod(lambda _: FOLDER)
signal.signal(signal.SIGALRM, end_if_idle)
signal.setitimer(signal.ITIMER_REAL, IDLE_SECONDS, IDLE_SECONDS)
daemon.manager()
