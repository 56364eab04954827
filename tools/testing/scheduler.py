"""Runs jobs side by side, longest first, as many as the host has room for."""
import os
import time
from collections.abc import Callable
from dataclasses import dataclass

from . import processes
from .job import Execution, Job, Kind

POLL_SECONDS = 0.2
SAMPLE_SECONDS = 1
# A pool uses most CPU while its JVMs start, so pools do not start together.
POOL_GAP_SECONDS = 3
# With fewer cores, reserving an eighth could leave the other tests under the 16 at which `Host.IS_BIG` shrinks them.
MIN_CORES_TO_RESERVE = 24


@dataclass(frozen=True)
class Limits:
    """A job that exceeds these by itself runs alone."""

    pools: int
    cores: float
    memory_gib: float
    reserved_cores: int
    """Only the tests that inject faults, and the build, may run on these."""
    timeout_seconds: float


def host_cores() -> list[int]:
    return sorted(os.sched_getaffinity(0))


def default_limits() -> Limits:
    cores = len(host_cores())
    return Limits(
        pools=max(1, cores // 2), cores=cores, memory_gib=0.9 * processes.meminfo_gib("MemAvailable"),
        reserved_cores=cores // 8 if cores >= MIN_CORES_TO_RESERVE else 0, timeout_seconds=40 * 60)


class Scheduler:
    def __init__(self, jobs: list[Job], limits: Limits, on_end: Callable[[Job], None]) -> None:
        self.min_available_gib = processes.meminfo_gib("MemAvailable")
        self._limits = limits
        self._on_end = on_end
        self._waiting = sorted(jobs, key=lambda job: (job.kind not in (Kind.BUILD, Kind.LINT), -job.cost.seconds))
        self._running: list[Execution] = []
        self._is_interrupted = False

    def interrupt(self) -> None:
        """Makes `run` stop the running jobs and start no more. A signal handler may call it."""
        self._is_interrupted = True

    def run(self) -> None:
        next_sample = time.monotonic()
        try:
            while self._waiting or self._running:
                self._abandon_hopeless_jobs()
                self._start_jobs()
                time.sleep(POLL_SECONDS)
                if time.monotonic() >= next_sample:
                    self._sample()
                    next_sample = time.monotonic() + SAMPLE_SECONDS
                self._collect_ended_jobs()
        finally:
            for execution in self._running:
                execution.kill()

    def _abandon_hopeless_jobs(self) -> None:
        for job in self._waiting[:]:
            if self._is_interrupted or job.can_never_start():
                self._waiting.remove(job)
                job.abandon("the run was interrupted" if self._is_interrupted else "a step of the build failed")

    def _start_jobs(self) -> None:
        for job in self._waiting[:]:
            pools = [execution for execution in self._running if execution.job.kind.has_pool]
            if not job.is_ready() or job.kind.has_pool and len(pools) >= self._limits.pools:
                continue
            is_too_soon = job.kind.has_pool and any(time.monotonic() < pool.started + POOL_GAP_SECONDS for pool in pools)
            if is_too_soon or not self._fits(job):
                return  # Shorter jobs do not overtake it, or it might never fit.
            self._waiting.remove(job)
            self._running.append(Execution(job, self._cores_for(job)))

    def _fits(self, job: Job) -> bool:
        if not self._running or job.kind is Kind.BUILD:
            return True
        costs = [job.cost, *(execution.job.cost for execution in self._running)]
        return (
            sum(max(1, cost.cores) for cost in costs) <= self._limits.cores
            and sum(cost.memory_gib for cost in costs) <= self._limits.memory_gib
            # The costs may be out of date, and the host may have other work.
            and job.cost.memory_gib + processes.meminfo_gib("MemTotal") / 8 <= processes.meminfo_gib("MemAvailable"))

    def _cores_for(self, job: Job) -> list[int]:
        return host_cores()[0 if job.injects_faults or job.kind is Kind.BUILD else self._limits.reserved_cores:]

    def _sample(self) -> None:
        live = processes.by_marker()
        for execution in self._running:
            execution.job.usage.add(live.get(execution.marker, []))
        self.min_available_gib = min(self.min_available_gib, processes.meminfo_gib("MemAvailable"))

    def _collect_ended_jobs(self) -> None:
        for execution in self._running[:]:
            if execution.poll():
                self._running.remove(execution)
                self._on_end(execution.job)
            elif self._is_interrupted:
                execution.stop("the run was interrupted")
            elif time.monotonic() > execution.started + self._limits.timeout_seconds:
                execution.stop(f"it took over {self._limits.timeout_seconds:.0f} s")
