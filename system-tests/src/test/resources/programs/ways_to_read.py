"""MODULES FOLDER: runs each snippet in a process of its own, and compares what carpool_reads logs."""

import json
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(1, sys.argv[1])
import carpool_reads

# Each snippet, and the kinds and the subjects of its entries. "other" means that no retry keeps it.
WAYS = {
    "import pandas, pyarrow, pyspark.sql.functions, pyspark.sql.connect.session, pyspark.ml": "",
    "open('rate').read()": "read rate",
    "import pathlib; pathlib.Path('rate').read_text()": "read rate",
    "import pandas; pandas.read_csv('rate')": "read rate",
    "import os; os.path.exists('flag')": "read flag",
    "import glob; glob.glob('lib/*')": "listed lib",
    "import sys; sys.path.append('lib'); import rules": "listed lib, read lib/rules.py",
    "import sys; sys.path.append('lib')\ntry: import later\nexcept ImportError: pass": "listed lib",
    "import sys; sys.path.append('.')\ntry: import lib.later\nexcept ImportError: pass": "listed ., listed lib",
    "import os; os.chdir('lib'); open('rules.py').read()": "read lib/rules.py",
    "import os; os.chdir('current')": "other",
    "open('lib/../rate').read()": "read rate",
    "open('current/../rate').read()": "other",
    "import os, pathlib; os.path.isdir('lib'); pathlib.Path('lib').exists()": "read lib",
    "import os; os.path.getmtime('lib')": "other",
    "import pathlib; pathlib.Path('lib').stat()": "other",
    "import os; os.readlink('current')": "read current",
    "import os; [entry.stat() for entry in os.scandir('lib')]": "listed lib, read lib/rules.py",
    "exec(\"open('rate').read()\", {'__name__': 'carpool_rates'})": "read rate",
    "open('new', 'w').close(); open('new').read()": "changed new",
    "import os, pickle; assert pickle.loads(pickle.dumps(os.stat)) is os.stat": "",
    "import os, pyspark.cloudpickle as p; assert p.loads(p.dumps(os.stat)) is os.stat": "",
    "import os; type('Files', (), {'stat': os.stat})().stat('rate')": "read rate",
    "import sqlite3; sqlite3.connect('rates.db')": "other",
    "import socket; socket.socket().connect_ex(('127.0.0.1', 1))": "other",
    "import grpc; grpc.insecure_channel('127.0.0.1:1')": "other",
    "import os; os.system('true')": "other",
    "import pyarrow.parquet": "other",
    "import pyarrow; pyarrow.memory_map('rate')": "other",
    "import ctypes; ctypes.CDLL('libc.so.6')": "other",
}

os.chdir(sys.argv[2])
for folder in "lib", "private":
    os.mkdir(folder)
for name in "rate", "lib/rules.py":
    with open(name, "w") as file:
        file.write("1")

os.symlink("private", "current")
earlier_link = carpool_reads.version("current")
os.remove("current")
os.symlink("lib", "current")

surprises = ["a link keeps its version"] if carpool_reads.version("current") == earlier_link else []
for number, (snippet, expected) in enumerate(WAYS.items()):
    log = os.path.abspath(f"private/{number}")
    open(log, "w").close()
    if os.fork() == 0:
        carpool_reads.install_in_script(log, {})
        exec(snippet, {"__name__": "__main__"})
        os._exit(0)
    status = os.wait()[1]
    entries = [json.loads(line) for line in open(log)]
    found = ", ".join(kind if kind == "other" else f"{kind} {os.path.relpath(path)}" for kind, path, _ in entries)
    if status or found != expected:
        surprises.append(f"{snippet}: status {status}, {entries}")
print("\n".join(surprises) or "all as expected")
