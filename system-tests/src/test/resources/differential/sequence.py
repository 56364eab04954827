"""`sequence.py SETTINGS NUMBER` runs one sequence on both sides, and writes its result as JSON.

A step runs on Carpool first. If it is accepted, stock Spark must accept it too, with the same
result. If it is refused, stock Spark skips it. After any step that could change a table, both sides
must have the same tables with the same rows. A sequence ends at its first difference.
"""

import collections
import json
import os
import random
import re
import shutil
import subprocess
import sys
import threading
from multiprocessing.connection import Client, Listener
from pathlib import Path

from pyspark.sql import SparkSession

from generator import COMMANDS, Generator
from model import Job
from session import Session
from steps.base import sql

PROGRAM_EVERY = 4
# These draw none of the rarer steps. A new kind changes all later draws, and would end what they cover.
BASIC_SEQUENCES = 4
# A refusal must give its reason. These are crashes.
CRASH = re.compile(
    "INTERNAL_ERROR|NullPointer|ClassCast|MatchError|NoSuchElement|requirement failed"
)


class Difference(Exception):
    pass


def connect(address, folder):
    def fresh():
        return SparkSession.builder.remote(address).create()

    return Session(fresh(), str(folder), fresh)


class Program:
    """A session in a program of its own, which starts with its first step."""

    def __init__(self, command, folder):
        self.command, self.folder = command, folder
        self.process = self.line = None

    def run(self, code):
        if not self.process:
            self._start()
        self.line.send(code)
        return self.line.recv()

    def close(self):
        if self.line:
            self.line.send(None)
            if self.process.wait() != 0:
                raise Difference(f"a program failed:\n{self._log().read_text()[-3000:]}")

    def _log(self):
        return self.folder.with_suffix(".log")

    def _start(self):
        socket = f"{self.folder}.socket"
        with Listener(socket) as listener, open(self._log(), "w") as log:
            command = [*self.command, socket, self.folder]
            self.process = subprocess.Popen(command, stdout=log, stderr=log, cwd=self.folder.parent)
            threading.Thread(target=self._wake_at_exit, args=[socket], daemon=True).start()
            self.line = listener.accept()

    def _wake_at_exit(self, socket):
        """A program that ends before it has called would leave `accept` waiting."""
        self.process.wait()
        if not self.line:
            Client(socket).close()


class Sequence:
    def __init__(self, settings, number):
        self.settings = settings
        self.prefix = f"s{settings['seed']}_{number}_"
        self.folder = Path(settings["folder"]) / str(number)
        self.folder.mkdir()
        self.in_program = number % PROGRAM_EVERY == PROGRAM_EVERY - 1
        draws = random.Random(f"{settings['seed']} {number}")
        is_wide = number >= BASIC_SEQUENCES
        self.generator = Generator(draws, self.prefix, self.folder, self.in_program, is_wide)
        if self.in_program:
            script = shutil.copy(
                Path(__file__).with_name("session.py"), self.folder / f"{self.prefix}program.py"
            )
            run = [*settings["carpool"], "run", "--python", sys.executable, script, "--"]
            self.carpool = Program(run, self.folder / "carpool")
            self.stock = Program([*settings["stock_submit"], script], self.folder / "stock")
        else:
            self.carpool = connect(settings["carpool_address"], self.folder / "carpool")
            self.stock = connect(settings["stock_address"], self.folder / "stock")
        self.steps = []

    def run(self, count):
        """Gives None, or the first difference."""
        difference = None
        try:
            while len(self.steps) < count:
                self._step(*self.generator.next())
            self._compare_tables()
        except Difference as found:
            difference = str(found)
        try:
            self._clean_up()
        except Difference as found:
            difference = difference or str(found)
        return difference

    def _step(self, kind, step):
        record = dict(kind=kind, text=self._shown(step.carpool), refusal=None)
        if step.stock != [step.carpool]:
            record["stock"] = step.stock
        self.steps.append(record)
        status, ours = self._on_carpool(step.carpool)
        if status == "refused":
            record["refusal"] = ours[:600]
            if CRASH.search(ours):
                raise Difference(f"Carpool crashed: {ours[:3000]}")
        else:
            theirs = None
            for code in step.stock:
                status, theirs = self.stock.run(code)
                if status == "refused":
                    raise Difference(f"Carpool accepted what stock Spark refuses: {theirs[:600]}")
            require_equal("the result", ours, theirs)
            step.on_accepted()
        # A program's opening loads come before it starts.
        if step.changes_tables and not (self.in_program and kind in COMMANDS):
            self._compare_tables()

    def _compare_tables(self):
        code = f"state({self.prefix!r}, [{self.generator.model.database!r}])"
        (our_status, ours), (their_status, theirs) = self.carpool.run(code), self.stock.run(code)
        for side, status, message in ("Carpool", our_status, ours), (
            "stock Spark",
            their_status,
            theirs,
        ):
            if status == "refused":
                raise Difference(f"{side} can't read its tables: {message[:3000]}")
        require_equal("the list of tables", sorted(ours), sorted(theirs))
        for name in ours:
            require_equal(f"table {name}", ours[name], theirs[name])

    def _on_carpool(self, action):
        if isinstance(action, str):
            return self.carpool.run(action)
        if isinstance(action, Job):
            return self._job(action)
        if action[-1] == "LATEST":
            described = json.loads(self._command("tables", action[1], "--json").stdout)
            action = action[:-1] + [described["segments"][-1]["id"]]
        done = self._command(*(word for word in action if word != "--confirm-new"))
        if done.returncode != 0 and "--confirm-new" in action and "--confirm-new" in done.stderr:
            done = self._command(*action)
        return ("ok", None) if done.returncode == 0 else ("refused", done.stderr)

    def _job(self, job):
        name = f"{self.prefix}{len(self.steps)}"
        file, output = self.folder / f"{name}.sql", self.folder / name
        file.write_text(";\n".join(job.statements), encoding="utf-8")
        done = self._command("run", file)
        if done.returncode != 0:
            return "refused", done.stdout + done.stderr
        done = self._command("get", name, output)
        if done.returncode != 0:
            raise Difference(f"a complete job can't be fetched: {done.stderr}")
        return self.stock.run(f"rows(spark.read.parquet({str(output)!r}))")

    def _command(self, *arguments):
        command = [*self.settings["carpool"], *map(str, arguments)]
        return subprocess.run(command, capture_output=True, text=True)

    def _clean_up(self):
        model = self.generator.model
        texts = [f"DROP TABLE IF EXISTS {name}" for name in model.names]
        texts += [f"DROP DATABASE IF EXISTS {model.database} CASCADE"]
        for side in self.carpool, self.stock:
            for text in ["USE default"] + texts:
                side.run(sql(text))
        for side in self.stock, self.carpool:
            if self.in_program:
                side.close()
            else:
                for spark in [side.spark, *side.others]:
                    spark.stop()

    @staticmethod
    def _shown(action):
        if isinstance(action, Job):
            return f"carpool run job.sql  # {'; '.join(action.statements)}"
        return action if isinstance(action, str) else " ".join(["carpool", *map(str, action)])


def require_equal(what, ours, theirs):
    if ours == theirs:
        return
    if not (isinstance(ours, list) and isinstance(theirs, list)):
        raise Difference(f"{what} is {ours!r} on Carpool, and {theirs!r} on stock Spark")
    ours_alone = collections.Counter(ours) - collections.Counter(theirs)
    theirs_alone = collections.Counter(theirs) - collections.Counter(ours)
    raise Difference(
        f"{what} has {len(ours)} lines on Carpool, and {len(theirs)} on stock Spark\n"
        f"  only on Carpool:     {list(ours_alone.elements())[:5]}\n"
        f"  only on stock Spark: {list(theirs_alone.elements())[:5]}"
    )


def main(settings_file, number):
    settings = json.loads(Path(settings_file).read_text())
    sequence = Sequence(settings, int(number))
    difference = sequence.run(settings["sequence_steps"])
    result = dict(in_program=sequence.in_program, steps=sequence.steps, difference=difference)
    (sequence.folder / "result.json").write_text(json.dumps(result))
    # At a normal exit, PySpark's Connect client can wait for minutes.
    os._exit(0)


if __name__ == "__main__":
    main(*sys.argv[1:])
