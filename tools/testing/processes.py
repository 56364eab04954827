"""Reads from /proc what the host has, and what each job's processes use.

A pool's daemons leave their parent and its process group. So each job gets a unique value of the variable MARKER,
which its descendants inherit.
"""
import os
import re
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

MARKER = "TEST_RUNNER_JOB"
GIB = 1 << 30


@dataclass(frozen=True)
class Process:
    pid: int
    parent: int
    cpu_seconds: float
    """With that of the children which it has waited for."""
    memory_gib: float
    """Resident pages that no file backs."""


def meminfo_gib(key: str) -> float:
    return int(re.findall(rf"{key}: +(\d+)", Path("/proc/meminfo").read_text())[0]) * 1024 / GIB


def by_marker() -> dict[str, list[Process]]:
    """The live processes that have the variable MARKER, by its value."""
    found = defaultdict(list)
    for folder in Path("/proc").iterdir():
        try:
            if folder.name.isdigit() and (marker := marker_of(folder)):
                found[marker].append(read_process(folder))
        except OSError:
            pass  # The process has ended, or belongs to another user.
    return found


def marker_of(folder: Path) -> str:
    variables = b"\0" + (folder / "environ").read_bytes()
    return variables.partition(f"\0{MARKER}=".encode())[2].partition(b"\0")[0].decode(errors="replace")


def read_process(folder: Path) -> Process:
    stat = (folder / "stat").read_bytes().rpartition(b")")[2].split()
    _, resident, shared, *_ = map(int, (folder / "statm").read_bytes().split())
    return Process(
        pid=int(folder.name), parent=int(stat[1]),
        cpu_seconds=sum(map(int, stat[11:15])) / os.sysconf("SC_CLK_TCK"),
        memory_gib=(resident - shared) * os.sysconf("SC_PAGE_SIZE") / GIB)


class Usage:
    """Adds up samples of one job's processes. It misses what a process used between the last sample and its end."""

    def __init__(self) -> None:
        self.cpu_seconds = 0.0
        self.peak_memory_gib = 0.0
        self._ended_cpu_seconds = 0.0
        self._live: dict[int, Process] = {}

    def add(self, sample: list[Process]) -> None:
        live = {process.pid: process for process in sample}
        for process in self._live.values():
            # The time of a process that has ended passes to its parent, and so to its nearest live ancestor.
            heir = process.pid
            while heir in self._live and heir not in live:
                heir = self._live[heir].parent
            if heir not in live:
                self._ended_cpu_seconds += process.cpu_seconds
        self._live = live
        # The sum dips while a process has exited and its parent has not yet waited for it.
        self.cpu_seconds = max(self.cpu_seconds, self._ended_cpu_seconds + sum(process.cpu_seconds for process in sample))
        self.peak_memory_gib = max(self.peak_memory_gib, sum(process.memory_gib for process in sample))
