"""Usage: python3 -m testing.planting NAME

Compiles a copy of one file with the named bug in it, and runs the bug's test with that copy first on the class path.
Exits with 0 only if the test fails with the bug's invariant.
"""
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from . import junit
from .planted_bugs import BUGS, PlantedBug
from .project import TestClass, jdk_tool, modules, test_classes

ADVICE = "Update tools/testing/planted_bugs.py."


def find_source(bug: PlantedBug) -> Path:
    sources = (source for module in modules() for language in ("java", "scala") for source in module.sources("*", language))
    found = [source for source in sources if bug.old in source.read_text(encoding="utf-8")]
    found = [source for source in found if source.stem == bug.target] or found
    if len(found) != 1:
        sys.exit(f"STALE: {bug.target} should contain `{bug.old}`, which is in {len(found)} files. {ADVICE}")
    return found[0]


def find_test(bug: PlantedBug) -> TestClass:
    found = [test for test in test_classes() if test.name == bug.test]
    if len(found) != 1:
        sys.exit(f"STALE: {len(found)} test classes are called {bug.test}. {ADVICE}")
    return found[0]


def compiler_for(source: Path, class_path: list[str]) -> list[str]:
    if source.suffix == ".java":
        return [jdk_tool("javac"), "-J-XX:TieredStopAtLevel=1", "-encoding", "UTF-8", "-proc:none"]
    # The build has fetched the compiler into the repository that has Scala's library.
    library = next(jar for jar in class_path if "/scala-library/" in jar)
    jars = [library.replace("scala-library", f"scala-{part}") for part in ("library", "reflect", "compiler")]
    return [jdk_tool("java"), "-XX:TieredStopAtLevel=1", "-cp", ":".join(jars), "scala.tools.nsc.Main", "-nowarn"]


def try_bug(bug: PlantedBug, work: Path) -> None:
    source, test = find_source(bug), find_test(bug)
    copy = work / source.name
    copy.write_text(source.read_text(encoding="utf-8").replace(bug.old, bug.new, 1), encoding="utf-8")
    class_path = test.module.class_path()
    if subprocess.call([*compiler_for(copy, class_path), "-d", str(work), "-cp", ":".join(class_path), str(copy)]) != 0:
        sys.exit(f"STALE: {source} does not compile with the bug in it. {ADVICE}")

    selector = f"--select-method={test.full_name}#{bug.method}" if bug.method else f"--select-class={test.full_name}"
    # At this level of detail JUnit names only the tests that failed.
    command = [*junit.command(test.module, work, first=[str(work)]), "--details=summary", selector]
    run = subprocess.run(command, cwd=test.module.folder, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace")
    print(run.stdout, flush=True)
    if run.returncode == 0 or bug.invariant not in run.stdout:
        sys.exit(f"MISSED: with the bug in {source.name}, {bug.test} did not fail with: {bug.invariant}")
    print(f"Caught in {source.name}: {bug.invariant}", *re.findall(r"\d+ of \d+ seeds", run.stdout)[:1])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="planted-bug-") as folder:
        try_bug({bug.name: bug for bug in BUGS}[sys.argv[1]], Path(folder))
