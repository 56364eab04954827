"""One command of a test run, with its log and its verdict."""
import contextlib
import os
import signal
import subprocess
import time
import uuid
from collections.abc import Callable
from dataclasses import dataclass, field
from enum import Enum
from pathlib import Path

from . import junit, processes
from .costs import Cost
from .project import RESULTS, ROOT

# After SIGTERM a system test stops its pool and saves the nodes' logs.
STOP_SECONDS = 60


class Kind(Enum):
    BUILD = "build"
    LINT = "lint"
    UNIT = "unit"
    SYSTEM = "system"
    PLANTED = "planted"
    BUG = "bugs"

    @property
    def has_pool(self) -> bool:
        return self in (Kind.SYSTEM, Kind.BUG)


@dataclass(eq=False)
class Job:
    name: str
    kind: Kind
    command: Callable[[], list[str]]
    cost: Cost
    folder: Path = ROOT
    after: list["Job"] = field(default_factory=list)
    """The jobs that make the inputs."""
    inputs: list[Path] = field(default_factory=list)
    """The job can start as soon as these files exist. If it has none, it waits for `after` to end."""
    output: Path | None = None
    """A file that is made when the job has passed."""
    is_junit: bool = False
    injects_faults: bool = False

    seconds: float = field(default=0, init=False)
    has_ended: bool = field(default=False, init=False)
    report: junit.Report = field(default_factory=junit.Report, init=False)
    usage: processes.Usage = field(default_factory=processes.Usage, init=False)

    @property
    def log(self) -> Path:
        return RESULTS / self.name / "log"

    def is_ready(self) -> bool:
        if self.inputs:
            # The second of age lets the writer finish the file.
            return all(file.exists() and file.stat().st_mtime < time.time() - 1 for file in self.inputs)
        return all(job.has_ended for job in self.after)

    def can_never_start(self) -> bool:
        return all(job.has_ended for job in self.after) and not all(file.exists() for file in self.inputs)

    def abandon(self, reason: str) -> None:
        self.report.problems.append(f"not run: {reason}")
        self.has_ended = True

    def measured_cost(self) -> Cost:
        return Cost(self.seconds, self.usage.cpu_seconds / max(self.seconds, 1), self.usage.peak_memory_gib)


class Execution:
    """A job that is running."""

    def __init__(self, job: Job, cores: list[int]) -> None:
        self.job = job
        self.marker = uuid.uuid4().hex
        self.started = time.monotonic()
        self._stopped: float | None = None
        self._problems: list[str] = []
        job.log.parent.mkdir(parents=True, exist_ok=True)
        # A shell's background job ignores these signals, and so would the commands that a test interrupts.
        prefix = ["env", "--default-signal=INT,QUIT,HUP", "taskset", "-c", ",".join(map(str, cores))]
        with job.log.open("w") as log:
            self._process = subprocess.Popen(
                prefix + job.command(), cwd=job.folder, env=os.environ | {processes.MARKER: self.marker},
                stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)

    def stop(self, reason: str) -> None:
        """Asks the job to end. `poll` kills it if it does not."""
        if self._stopped is None:
            self._stopped = time.monotonic()
            self._problems.append(f"stopped: {reason}")
            if self.job.is_junit:
                self._process.send_signal(signal.SIGQUIT)  # The JVM prints its threads.
            self._process.terminate()

    def poll(self) -> bool:
        """Returns whether the job has ended. If so, records its verdict and kills the processes that it left."""
        if self._stopped is not None and time.monotonic() > self._stopped + STOP_SECONDS:
            self._process.kill()
        status = self._process.poll()
        if status is None:
            return False
        self.kill()
        job = self.job
        job.seconds = time.monotonic() - self.started
        job.report = junit.read_report(job.log.parent)
        problems = job.report.problems
        problems += self._problems
        if not problems and job.is_junit and not job.report.counts["tests"]:
            problems.append(f"it reported no test, and exited with status {status}")
        if not problems and status != 0:
            problems.append(f"it exited with status {status}")
        if not problems and job.output:
            job.output.touch()
        job.has_ended = True
        return True

    def kill(self) -> None:
        for process in processes.by_marker().get(self.marker, []):
            with contextlib.suppress(ProcessLookupError):
                os.kill(process.pid, signal.SIGKILL)
