"""Starts every script in benchmarks/bin. `tools/test benchmark-scripts` runs this once the modules are compiled.

Most take many minutes and a whole host, so they only print their help. The modules, classes and files that they
name must exist. Those that can be made small run to their end, and their figures are not judged.
"""
import os
import re
import shutil
import subprocess
import unittest
from functools import cache
from pathlib import Path

from .project import ROOT, modules

BIN = ROOT / "benchmarks/bin"
HANG_SECONDS = 600
SCRIPTS = sorted(file for file in BIN.iterdir() if file.is_file() and os.access(file, os.X_OK))
MODULE = re.compile(r'(?:-pl"?,? "?|/class-path"?,? "?|\) (?:\w+=\S+ )?run )([a-z][\w/-]*)')
CLASS = re.compile(r"\bcarpool(?:\.[a-z]+)+\.[A-Z]\w+")
SOURCE = re.compile(r"\b[a-z][\w/-]*/src/(?:main|test)/[\w/.-]+")


@cache
def folder_of_python() -> Path:
    """Of one that has PySpark, which some of the scripts import."""
    named = os.environ.get("PYSPARK_PYTHON") or subprocess.check_output([ROOT / "tools/fetch-pyspark"], text=True).strip()
    return Path(shutil.which(named) or named).parent


def start(script: Path, *arguments: str, **variables: str) -> str:
    """Returns what the script printed. It must succeed."""
    path = f"{folder_of_python()}:{os.environ['PATH']}"
    run = subprocess.run(
        [script, *arguments], env=os.environ | {"SKIP_BUILD": "1", "PATH": path} | variables, cwd=ROOT,
        stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=HANG_SECONDS)
    if run.returncode != 0:
        raise AssertionError(f"{script.name} exited with {run.returncode}:\n{run.stdout}{run.stderr}")
    return run.stdout


class BenchmarkScriptsTest(unittest.TestCase):
    def test_each_prints_its_help(self) -> None:
        self.assertTrue(SCRIPTS)
        for script in SCRIPTS:
            with self.subTest(script.name):
                self.assertIn(script.name, start(script, "--help"))

    def test_what_they_name_exists(self) -> None:
        for script in SCRIPTS:
            text = script.read_text(encoding="utf-8")
            with self.subTest(script.name):
                self.assertEqual([name for name in MODULE.findall(text) if not (ROOT / name / "src").is_dir()], [])
                self.assertEqual([name for name in CLASS.findall(text) if not is_compiled(name)], [])
                self.assertEqual([name for name in SOURCE.findall(text) if not (ROOT / name).exists()], [])

    def test_link_bench_sends_frames(self) -> None:
        self.assertIn("deliveries missed", start(BIN / "link-bench", "20", DURATION="1", SENDERS="2"))

    def test_pod_bench_sends_frames(self) -> None:
        self.assertIn("deliveries missed", start(BIN / "pod-bench", "0,10,0", "0", PERCENT="10", NODES_PER_PROCESS="5"))


def is_compiled(class_name: str) -> bool:
    file = class_name.replace(".", "/") + ".class"
    return any(any(module.folder.glob(f"target/*classes/{file}")) for module in modules())


if __name__ == "__main__":
    unittest.main()
