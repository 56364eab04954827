"""Tests of the runner itself, with shell commands as its jobs. `tools/test runner` runs them."""
import contextlib
import io
import tempfile
import unittest
from dataclasses import replace
from pathlib import Path

from . import summary
from .costs import Cost
from .job import Job, Kind
from .scheduler import Limits, Scheduler

ROOMY = Limits(pools=4, cores=4, memory_gib=4, reserved_cores=0, timeout_seconds=600)


class RunnerTest(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.folder = Path(folder.name)

    def job(self, name: str, script: str, seconds: float = 1) -> Job:
        # An absolute name puts the log in this test's folder.
        return Job(str(self.folder / name), Kind.UNIT, lambda: ["sh", "-c", script], Cost(seconds, 1, 0.1), self.folder)

    def junit_job(self, name: str, outcome: str) -> Job:
        report = f'<testsuite><testcase name="{name}()">{outcome}</testcase></testsuite>'
        return replace(self.job(name, f"echo '{report}' >{name}/TEST-junit.xml"), is_junit=True)

    def run_jobs(self, *jobs: Job, limits: Limits = ROOMY) -> list[str]:
        Scheduler(list(jobs), limits, lambda job: None).run()
        with contextlib.redirect_stdout(io.StringIO()) as printed:
            summary.print_summary(list(jobs), 1, 1)
        return printed.getvalue().splitlines()

    def test_a_clean_run_ends_with_its_counts(self) -> None:
        printed = self.run_jobs(self.junit_job("a", ""), self.junit_job("b", ""), self.job("lint", "true"))
        self.assertEqual(printed[-2:], ["PASSED. Tests run: 2, Failures: 0, Errors: 0, Skipped: 0", "3 passed, 0 failed"])

    def test_every_way_to_fail_is_listed_and_hides_no_other_job(self) -> None:
        failing = [
            self.junit_job("fails", '<failure message="wrong"/>'), self.junit_job("skips", "<skipped/>"),
            self.job("crashes", "kill -KILL $$"), replace(self.job("reports-nothing", "true"), is_junit=True)]
        printed = self.run_jobs(*failing, self.junit_job("passes", ""), limits=replace(ROOMY, cores=1))
        self.assertEqual(printed[-2:], ["FAILED. Tests run: 3, Failures: 1, Errors: 2, Skipped: 1", "1 passed, 4 failed"])
        listed = [line for line in printed if line.startswith("FAILED ")]
        self.assertEqual(listed, [f"FAILED {job.name}: see {job.log}" for job in failing])

    def test_a_known_bug_is_no_pass_and_its_stale_script_fails_the_run(self) -> None:
        shows, is_stale = (replace(self.job(name, script), kind=Kind.BUG) for name, script in (("shows", "true"), ("stale", "false")))
        self.assertEqual(self.run_jobs(shows, is_stale, self.junit_job("a", ""))[-1], "1 passed, 1 failed")

    def test_a_failed_build_stops_only_the_jobs_whose_input_is_missing(self) -> None:
        build = self.job("build", "touch built; false")
        runs = replace(self.job("runs", "true"), after=[build], inputs=[self.folder / "built"])
        waits = replace(self.job("waits", "true"), after=[build], inputs=[self.folder / "not-built"])
        self.run_jobs(build, runs, waits)
        self.assertEqual((runs.has_ended, runs.report.problems), (True, []))
        self.assertEqual(waits.report.problems, ["not run: a step of the build failed"])

    def test_jobs_that_exceed_a_limit_run_alone_and_longest_first(self) -> None:
        for limits in replace(ROOMY, cores=0.5), replace(ROOMY, memory_gib=0.05):
            jobs = [self.job(f"job{n}", f"echo {n} >>order; sleep 0.3; echo {n} >>order", seconds=n) for n in (2, 1, 3)]
            self.run_jobs(*jobs, limits=limits)
        self.assertEqual("".join((self.folder / "order").read_text().split()), "332211" * 2)

    def test_jobs_that_fit_run_side_by_side(self) -> None:
        script = "touch {}.flag; until [ -e {}.flag ]; do sleep 0.1; done"
        printed = self.run_jobs(self.job("a", script.format("a", "b")), self.job("b", script.format("b", "a")))
        self.assertRegex(printed[-2], "^PASSED")

    def test_a_job_that_hangs_fails_even_if_it_then_exits_with_zero(self) -> None:
        hangs = self.job("hangs", "trap 'exit 0' TERM; sleep 600 & wait")
        self.run_jobs(hangs, limits=replace(ROOMY, timeout_seconds=1))
        self.assertEqual(hangs.report.problems, ["stopped: it took over 1 s"])

    def test_a_daemon_that_a_job_leaves_is_killed(self) -> None:
        leaves = self.job("leaves", "setsid flock lock sh -c 'touch held; sleep 600' & until [ -e held ]; do sleep 0.1; done")
        locks = replace(self.job("locks", "flock --wait 60 lock true"), after=[leaves])
        self.assertRegex(self.run_jobs(leaves, locks)[-2], "^PASSED")


if __name__ == "__main__":
    unittest.main()
