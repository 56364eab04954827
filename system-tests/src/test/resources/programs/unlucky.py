"""FOLDER: is killed on its first try, and finds a disk full on its second. Each try leaves a file."""

import os
import signal
import sys

tries = len(os.listdir(sys.argv[1]))
with open(os.path.join(sys.argv[1], str(tries)), "w") as trace:
    trace.write(str(os.getpgid(0)))

if tries == 0:
    os.kill(os.getpid(), signal.SIGKILL)
if tries == 1:
    with open("/dev/full", "w") as full:
        full.write("rows")
