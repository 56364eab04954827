"""Starts JUnit's console launcher as Surefire would start a test, and reads its reports."""
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from xml.etree import ElementTree

from . import archive
from .project import ROOT, Module, jdk_tool


def command(module: Module, reports: Path, jvm_options: Sequence[str] = (), first: Sequence[str] = ()) -> list[str]:
    """The caller appends what to select, and runs it in the module's folder. `first` precedes the module's classes."""
    shared, class_path = archive.options_and_class_path(module, list(first))
    return [
        jdk_tool("java"), "-ea", *module.jvm_options(), *shared, f"-Dcarpool.root={ROOT}",
        f"-Djqwik.database={reports}/jqwik-database", *jvm_options, "-cp", ":".join(class_path),
        "org.junit.platform.console.ConsoleLauncher", "execute", "--disable-banner", "--disable-ansi-colors",
        "--fail-if-no-tests", "--include-classname=.*", f"--reports-dir={reports}",
    ]


@dataclass
class Report:
    """`counts` has the keys tests, failure, error and skipped. `problems` has a line for each test that did not pass."""

    counts: Counter[str] = field(default_factory=Counter)
    problems: list[str] = field(default_factory=list)


def read_report(reports: Path) -> Report:
    report = Report()
    for file in sorted(reports.glob("TEST-*.xml")):
        try:
            cases = ElementTree.parse(file).findall("testcase")
        except ElementTree.ParseError as error:
            report.problems.append(f"{file.name} cannot be read: {error}")
            continue
        for case in cases:
            report.counts["tests"] += 1
            outcome = next((child for child in case if child.tag in ("failure", "error", "skipped")), None)
            if outcome is not None:
                report.counts[outcome.tag] += 1
                reason = " ".join((outcome.get("message") or (outcome.text or "").partition("\n")[0]).split())
                report.problems.append(f"{outcome.tag}: {case.get('name')}: {reason[:1500]}")
    return report
