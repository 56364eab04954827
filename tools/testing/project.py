"""Finds the Maven modules and their test classes in the sources."""
import os
import re
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from xml.etree import ElementTree

ROOT = Path(__file__).resolve().parents[2]
RESULTS = ROOT / "target/test-results"

TOP_LEVEL_CLASS = re.compile(r"^(?:(?:public|final|@\w+) )*class (\w+)", re.MULTILINE)
SUREFIRE_NAME = re.compile(r"Test\w*|\w*(Test|Tests|TestCase)")
TEST_ANNOTATION = re.compile(r"@(\w*Test|TestFactory|TestTemplate|Property|Example)\b")


@dataclass(frozen=True)
class Module:
    folder: Path

    @property
    def groups(self) -> tuple[str, ...]:
        """The folders on the way to the module, such as spark and driver. Each selects its tests."""
        return self.folder.relative_to(ROOT).parts

    @property
    def needs_spark(self) -> bool:
        return self.groups[0] == "spark"

    @property
    def class_path_file(self) -> Path:
        """The last file that the build writes for this module, so its tests can start once it exists."""
        return self.folder / "target/test-class-path"

    def class_path(self) -> list[str]:
        own = [str(self.folder / "target" / name) for name in ("test-classes", "classes")]
        return own + self.class_path_file.read_text().strip().split(":")

    def jvm_options(self) -> list[str]:
        """The `argLine` property of the pom or its parent, which is also what Surefire gives to a test's JVM."""
        poms = (ElementTree.parse(folder / "pom.xml") for folder in (self.folder, self.folder.parent))
        line = next(filter(None, (pom.findtext("{*}properties/{*}argLine") for pom in poms)), "")
        return [word.replace("${project.basedir}", str(self.folder)) for word in line.split()]

    def sources(self, scope: str, language: str) -> list[Path]:
        return sorted(self.folder.glob(f"src/{scope}/{language}/**/*.{language}"))


@dataclass(frozen=True)
class TestClass:
    module: Module
    package: str
    name: str
    source: Path

    @property
    def full_name(self) -> str:
        return f"{self.package}.{self.name}"

    @property
    def is_system_test(self) -> bool:
        return self.module.folder.name == "system-tests"

    @property
    def injects_faults(self) -> bool:
        return "@InjectsFaults" in self.source.read_text(encoding="utf-8").splitlines()


@cache
def modules() -> list[Module]:
    names = ElementTree.parse(ROOT / "pom.xml").findall("{*}modules/{*}module")
    return [Module(ROOT / str(name.text)) for name in names if (ROOT / str(name.text) / "src").exists()]


@cache
def test_classes() -> list[TestClass]:
    """The classes that Surefire would run."""
    found = []
    for module in modules():
        for source in module.sources("test", "java") + module.sources("test", "scala"):
            text = source.read_text(encoding="utf-8")
            package = ".".join(re.findall(r"^package ([\w.]+)", text, re.MULTILINE))
            for name in TOP_LEVEL_CLASS.findall(text):
                if name.endswith("Test") or SUREFIRE_NAME.fullmatch(name) and TEST_ANNOTATION.search(text):
                    found.append(TestClass(module, package, name, source))
    return found


def jdk_tool(name: str) -> str:
    home = os.environ.get("JAVA_HOME")
    return f"{home}/bin/{name}" if home else name
