"""An archive of the ready-made classes of Spark and JUnit, which spares each of the Spark modules' tests a quarter of its CPU time.

It has no class of ours, so it is made once for a JDK and a list of libraries, and kept in ~/.cache/carpool.
`python3 -m testing.archive` makes it if it is missing. The tests run without it too.
"""
import hashlib
import os
import re
import shutil
import subprocess
import tempfile
import zipfile
from pathlib import Path

from .project import ROOT, Module, jdk_tool

CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "carpool/test-classes"
# Its libraries are those of all the Spark modules, and its tour loads what most queries need.
TOURED = Module(ROOT / "spark/driver")
TEST_LIBRARY = re.compile(r"/(junit|opentest4j|jqwik|assertj)[^/]*\.jar$")


def libraries(module: Module) -> list[str]:
    return [entry for entry in module.class_path() if not Path(entry).is_relative_to(ROOT)]


def path_for(module: Module) -> Path:
    """The JVM accepts an archive only for the very files that it was made from."""
    files = [Path(shutil.which(jdk_tool("java")) or "java").resolve(), *map(Path, libraries(module))]
    names = "".join(f"{file} {file.stat().st_mtime_ns}\n" for file in files)
    return CACHE / f"{hashlib.sha256(names.encode()).hexdigest()[:16]}.jsa"


def options_and_class_path(module: Module, first: list[str]) -> tuple[list[str], list[str]]:
    """An archive's jars must come before all else on the class path. `first` precedes the module's own classes."""
    archive = path_for(module)
    if not archive.exists():
        return [], first + module.class_path()
    return [f"-XX:SharedArchiveFile={archive}", "-Xlog:cds*=off"], list(dict.fromkeys(libraries(module) + first + module.class_path()))


def toured_classes(work: Path) -> list[str]:
    loaded = work / "loaded"
    subprocess.run(
        [jdk_tool("java"), "-XX:TieredStopAtLevel=1", *TOURED.jvm_options(), f"-XX:DumpLoadedClassList={loaded}",
         "-cp", ":".join(TOURED.class_path()), "carpool.spark.ClassTour"], cwd=work, check=True)
    return [line.split()[0] for line in loaded.read_text().splitlines() if not line.startswith(("#", "@"))]


def classes_in(jar: str) -> list[str]:
    with zipfile.ZipFile(jar) as entries:
        return [name.removesuffix(".class") for name in entries.namelist() if name.endswith(".class") and "-" not in name]


def make(archive: Path, work: Path) -> None:
    jars = libraries(TOURED)
    names = toured_classes(work) + [name for jar in jars if TEST_LIBRARY.search(jar) for name in classes_in(jar)]
    (work / "classes").write_text("".join(f"{name}\n" for name in dict.fromkeys(names)))
    subprocess.run(
        [jdk_tool("java"), "-Xshare:dump", "-Xlog:cds*=error", f"-XX:SharedClassListFile={work}/classes",
         f"-XX:SharedArchiveFile={work}/new", "-cp", ":".join(jars)], check=True)
    for earlier in CACHE.glob("*.jsa"):
        earlier.unlink(missing_ok=True)
    (work / "new").rename(archive)


if __name__ == "__main__" and not (wanted := path_for(TOURED)).exists():
    try:
        CACHE.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=CACHE) as folder:
            make(wanted, Path(folder))
    except (OSError, subprocess.CalledProcessError) as error:
        print(f"Carrying on without the archive: {str(error)[-300:]}")
