"""What the scripts that show bugs share. known-bugs/run runs them, from the project's root.

A script exits 0 if Carpool behaved correctly, 1 if the bug showed, and 2 if it could not set its case up.
Its last line says what it saw. Scripts drive ./carpool from outside wherever they can, so that they outlast a fix.
"""
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

ONELINK = Path(__file__).resolve().parents[1] / "benchmarks/bin/onelink"
CARPOOL = Path("carpool").resolve()
os.environ["PATH"] += ":/usr/sbin"
os.environ.setdefault("PYSPARK_PYTHON", sys.executable)


def verdict(correct, what_was_seen):
    print(("correct: " if correct else "BUG: ") + what_was_seen, flush=True)
    sys.exit(0 if correct else 1)


def give_up(why):
    print("could not set up: " + " ".join(why.split())[-300:], flush=True)
    sys.exit(2)


def _crash(kind, error, trace):
    """An exception in a script is never taken for the bug."""
    traceback.print_exception(kind, error, trace)
    print(f"could not set up: {error!r}"[:300], flush=True)
    os._exit(2)


sys.excepthook = _crash


def own_network(mbit=0):
    """Start this script again in a network namespace of its own, behind a link of that rate (0 for no limit). Call it first."""
    if "BUG_ON_LINK" not in os.environ:
        if not CARPOOL.exists():
            give_up("run this from the project's root")
        carpool("--version", timeout=1200)
        os.execve(ONELINK, ["onelink", str(mbit), sys.executable, *sys.argv], os.environ | {"BUG_ON_LINK": "1"})


def attempt(*words, timeout=600, **options):
    """Run a command of Carpool's that may fail. Returns its exit status (None if it timed out) and all that it printed."""
    with tempfile.TemporaryFile("w+", errors="replace") as out:  # not a pipe, which daemons would hold open
        try:
            status = subprocess.run([CARPOOL, *map(str, words)], stdin=subprocess.DEVNULL, stdout=out, stderr=out,
                                    timeout=timeout, **options).returncode
        except subprocess.TimeoutExpired:
            status = None
        out.seek(0)
        return status, out.read()


def carpool(*words, **options):
    """Run a command that must succeed. Returns all that it printed."""
    status, printed = attempt(*words, **options)
    if status != 0:
        give_up(f"carpool {words[0]} gave {status}: {printed}")
    return printed


def start(*words, log=os.devnull, **options):
    """Run a command in the background. Returns its process."""
    with open(log, "w") as out:
        return subprocess.Popen([CARPOOL, *map(str, words)], stdin=subprocess.DEVNULL, stdout=out, stderr=out, **options)


def ask(*words):
    """The JSON form of a command's answer, as in ask("status")."""
    done = subprocess.run([CARPOOL, *map(str, words), "--json"], stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=300)
    if not done.stdout.strip():
        give_up(f"carpool {words[0]} --json gave {done.returncode}: {done.stderr}")
    return json.loads(done.stdout)


def write(path, content):
    """Write text or bytes, making the folders above. Returns the path."""
    path = Path(path)
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content if isinstance(content, bytes) else content.encode())
    return path


def jar(scratch, name, **sources):
    """Compile Java classes against the Spark that Carpool was built with."""
    spark = max(Path("build").glob("*/lib/spark"), key=lambda folder: folder.stat().st_mtime)
    files = [write(scratch / name / f"{title}.java", text) for title, text in sources.items()]
    subprocess.run(["javac", "-proc:none", "-nowarn", "-cp", f"{spark}/*", "-d", scratch / name / "classes", *files], check=True)
    subprocess.run(["jar", "cf", scratch / f"{name}.jar", "-C", scratch / name / "classes", "."], check=True)
    return scratch / f"{name}.jar"


def after(word, printed):
    """The rest of the line that starts with this word."""
    return next(line for line in printed.splitlines() if line.startswith(word + " "))[len(word) + 1:]


def until(condition, seconds, step=0.2):
    """The first true value of condition(), or None once the time is up."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if value := condition():
            return value
        time.sleep(step)
    return None


def wait_for_memory():
    """Many scripts may run side by side. Each waits to start a pool until a quarter of the machine's memory is free."""
    def enough():
        sizes = {line.split(":")[0]: int(line.split()[1]) for line in open("/proc/meminfo")}
        return sizes["MemAvailable"] > sizes["MemTotal"] / 4
    if not until(enough, 900, step=3):
        give_up("the machine has too little free memory")


@contextlib.contextmanager
def pool(nodes="0,4,0", *options):
    """A fresh pool of small, mid and large nodes, in $CARPOOL_DIR. Yields a scratch folder."""
    wait_for_memory()
    with tempfile.TemporaryDirectory(prefix="bug-", ignore_cleanup_errors=True) as scratch:
        folder = os.environ["CARPOOL_DIR"] = f"{scratch}/pool"
        try:
            carpool("up", "--nodes", nodes, *options)
            yield Path(scratch)
        finally:
            attempt("--dir", folder, "down", timeout=180)


def rows(job, scratch, query="SELECT * FROM output ORDER BY ALL"):
    """Fetch a job's Parquet output, and query it as `output` with DuckDB."""
    import duckdb
    folder = tempfile.mkdtemp(dir=scratch)
    carpool("get", job, folder)
    with duckdb.connect(config={"threads": 2}) as duck:
        duck.execute(f"CREATE VIEW output AS FROM read_parquet('{folder}/**/*.parquet')")
        return duck.execute(query).fetchall()
