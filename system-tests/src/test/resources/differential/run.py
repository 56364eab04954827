"""Runs seeded random sequences of steps on a running pool and on stock Spark, and compares them.

Stock Spark is the unmodified jars of Carpool's build, in
processes of their own. Three sequences in four run through Spark Connect, and the fourth in a
program. DifferentialTest runs this, and journal/differential-test.md explains it.
"""

import argparse
import collections
import contextlib
import json
import os
import re
import secrets
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyspark

sys.path.append(str(Path(__file__).resolve().parents[1] / "programs"))
from ports import reserve_port

SEQUENCE_STEPS = 40
MIN_ACCEPTED = 0.8
HANG_SECONDS = 1800


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("carpool", type=Path, help="the launcher, in a checkout or a release")
    parser.add_argument("pool", help="the folder of a pool that is up")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--steps", type=int, default=160, help=f"in sequences of {SEQUENCE_STEPS}")
    parser.add_argument("--first", type=int, default=0, help="the number of the first sequence")
    parser.add_argument("--lanes", type=int, default=4, help="how many sequences run side by side")
    parser.add_argument("--folder", type=Path, help="an empty folder, in which to keep every file")
    return parser.parse_args()


def stock_submit(carpool, folder):
    """The `spark-submit` of a Spark home with all the jars of the build but Carpool's own."""
    root = carpool.resolve().parent
    jars = next(lib for lib in (root / "lib/spark", root / "build/lib/spark") if lib.is_dir())
    home, package = folder / "stock-spark", Path(pyspark.__file__).parent
    (home / "jars").mkdir(parents=True)
    for jar in jars.resolve().glob("*.jar"):
        if not jar.name.startswith("carpool-"):
            (home / "jars" / jar.name).symlink_to(jar)
    for name in "bin", "python":
        (home / name).symlink_to(package / name)
    settings = {
        "spark.driver.host": "127.0.0.1",
        "spark.driver.bindAddress": "127.0.0.1",
        "spark.ui.enabled": "false",
        "spark.log.level": "error",
        # Carpool's default, and fewer tasks than Spark's 200.
        "spark.sql.session.timeZone": "UTC",
        "spark.sql.shuffle.partitions": "4",
    }
    command = ["env", f"SPARK_HOME={home}", f"PYSPARK_PYTHON={sys.executable}"]
    command += ["bash", f"{home}/bin/spark-submit", "--master", "local[4]"]
    return command + [f"--conf={key}={value}" for key, value in settings.items()]


@contextlib.contextmanager
def running(command, **options):
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


def start_servers(stack, carpool, submit, folder):
    """Gives the Spark Connect addresses of Carpool and of stock Spark."""
    port, token = reserve_port(), secrets.token_hex(16)
    command = submit + ["--driver-memory", "2g", f"--conf=spark.connect.grpc.binding.port={port}"]
    command += ["--conf=spark.connect.grpc.binding.address=127.0.0.1"]
    command += [
        "--class",
        "org.apache.spark.sql.connect.service.SparkConnectServer",
        "spark-internal",
    ]
    log = stack.enter_context(open(folder / "stock.log", "w"))
    environment = os.environ | {"SPARK_CONNECT_AUTHENTICATE_TOKEN": token}
    stock = stack.enter_context(
        running(command, stdout=log, stderr=log, cwd=folder, env=environment)
    )

    command = [carpool, "connect", "--port", str(reserve_port()), "--python", sys.executable]
    ours = stack.enter_context(running(command, stdout=subprocess.PIPE, text=True))
    address = ours.stdout.readline().strip() or sys.exit("carpool connect failed")
    while True:
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)):
            return address, f"sc://localhost:{port}/;token={token}"
        if stock.poll() is not None:
            sys.exit(f"stock Spark failed:\n{(folder / 'stock.log').read_text()}")
        time.sleep(0.2)


def run_sequence(folder, number):
    command = [
        sys.executable,
        "-B",
        Path(__file__).with_name("sequence.py"),
        folder / "settings.json",
    ]
    try:
        done = subprocess.run(
            [*command, str(number)], capture_output=True, text=True, timeout=HANG_SECONDS
        )
        if done.returncode == 0:
            return json.loads((folder / str(number) / "result.json").read_text())
        trouble = f"the sequence broke off:\n{done.stderr[-3000:]}"
    except subprocess.TimeoutExpired:
        trouble = "the sequence hung"
    return dict(in_program=None, steps=[], difference=trouble)


def print_difference(seed, number, result):
    where = "in a program" if result["in_program"] else "through Spark Connect"
    print(f"\nSequence {number} of seed {seed}, {where}:")
    for index, step in enumerate(result["steps"], 1):
        print(f"{index:4} {step['text']}" + ("  # refused" if step["refusal"] else ""))
    for code in result["steps"][-1].get("stock", []) if result["steps"] else []:
        print(f"     on stock Spark: {code}")
    print(f"DIFFERENCE: {result['difference']}")
    print(
        "To repeat it: mvn -pl system-tests verify -Dtest=DifferentialTest"
        f" -Ddifferential.seed={seed} -Ddifferential.first={number} -Ddifferential.steps={SEQUENCE_STEPS}",
        flush=True,
    )


def reason_of(refusal):
    """Spark's name for the error, or else the start of the message without what varies."""
    condition = re.search(r"\[([A-Z_.0-9]{8,})]", refusal)
    return condition[1] if condition else re.sub(r"\S*s\d+_\d+_\S*|\s+", " ", refusal)[:110]


def sum_up(results):
    """Prints the counts, and gives whether the run has passed."""
    steps = [step for result in results for step in result["steps"]]
    refused = [step for step in steps if step["refusal"]]
    differences = sum(bool(result["difference"]) for result in results)
    print("\nSteps:", dict(collections.Counter(step["kind"] for step in steps).most_common()))
    reasons = collections.Counter((step["kind"], reason_of(step["refusal"])) for step in refused)
    for (kind, reason), count in sorted(reasons.items()):
        print(f"{count:6} refused, {kind}: {reason}")
    accepted = len(steps) - len(refused)
    print(f"{len(steps)} steps, {accepted} accepted, {differences} differences")
    return differences == 0 and accepted >= MIN_ACCEPTED * len(steps)


def main():
    arguments = parse_arguments()
    os.environ["TZ"] = "UTC"
    os.environ["CARPOOL_DIR"] = arguments.pool
    with contextlib.ExitStack() as stack:
        folder = arguments.folder or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        folder = folder.resolve()
        carpool = str(arguments.carpool.resolve())
        submit = stock_submit(arguments.carpool, folder)
        ours, stocks = start_servers(stack, carpool, submit, folder)
        settings = dict(seed=arguments.seed, sequence_steps=SEQUENCE_STEPS, folder=str(folder))
        settings.update(
            carpool=[carpool], carpool_address=ours, stock_submit=submit, stock_address=stocks
        )
        (folder / "settings.json").write_text(json.dumps(settings))

        numbers = range(arguments.first, arguments.first + -(-arguments.steps // SEQUENCE_STEPS))
        results = []
        with ThreadPoolExecutor(arguments.lanes) as lanes:
            for number, result in zip(
                numbers, lanes.map(lambda n: run_sequence(folder, n), numbers)
            ):
                results.append(result)
                if result["difference"]:
                    print_difference(arguments.seed, number, result)
    sys.exit(0 if sum_up(results) else 1)


if __name__ == "__main__":
    main()
