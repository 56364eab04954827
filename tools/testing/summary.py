"""Prints each job's result, and the summary that ends a run."""
from collections import Counter

from .costs import RECORDED
from .job import Job, Kind
from .project import RESULTS

SLOW_SECONDS = 6 * 60
LOG_TAIL_LINES = 60
MAX_PROBLEMS = 8
# The lines of a log that are repeated beside its job's result: a test that shrank, and what a known bug's script saw.
NOTES = ("SMALL HOST: ", "expected failure ", "did not show ")
# A job that takes this many times its recorded CPU time, and a minute more, crowds the jobs beside it.
STALE_FACTOR = 1.5


def minutes(seconds: float) -> str:
    return "{}:{:02}".format(*divmod(round(seconds), 60))


def print_result(job: Job, elapsed_seconds: float) -> None:
    tests = f", {job.report.counts['tests']} tests" if job.report.counts["tests"] else ""
    print(f"[{minutes(elapsed_seconds):>6}] {'FAILED' if job.report.problems else 'ok':<6} {job.kind.value:<7} {job.name}: "
          f"{job.measured_cost()}{tests}")
    for line in dict.fromkeys(log_lines(job)):
        if line.startswith(NOTES):
            print(f"         {line}")
    print_problems(job)


def print_summary(jobs: list[Job], seconds: float, min_available_gib: float) -> None:
    failed = [job for job in jobs if job.report.problems and job.log.exists()]
    not_run = [job for job in jobs if not job.log.exists()]
    for job in failed:
        print(f"\n---- The end of the log of {job.name}")
        print("\n".join(line[:400] for line in log_lines(job)[-LOG_TAIL_LINES:]))

    print()
    for kind in Kind:
        if of_kind := [job for job in jobs if job.kind is kind]:
            print(f"{kind.value:<7} {sum(not job.report.problems for job in of_kind):>3} of {len(of_kind):>3} passed; "
                  f"{sum(job.seconds for job in of_kind):.0f} s in all, {sum(job.usage.cpu_seconds for job in of_kind):.0f} s of CPU")
    print(f"The run took {minutes(seconds)}, and used {sum(job.usage.cpu_seconds for job in jobs) / seconds:.1f} cores on average. "
          f"At least {min_available_gib:.0f} GiB stayed available.")
    if slow := [f"{job.name} ({minutes(job.seconds)})" for job in jobs if job.seconds > SLOW_SECONDS]:
        print(f"Over {SLOW_SECONDS // 60} minutes: {', '.join(slow)}.")
    if stale := [job.name for job in jobs if job.usage.cpu_seconds > STALE_FACTOR * job.cost.seconds * job.cost.cores + 60]:
        print(f"Costlier than recorded: {', '.join(stale)}. To record this run: cp {RESULTS / RECORDED.name} {RECORDED}")

    for job in failed:
        print(f"FAILED {job.name}: see {job.log}")
        print_problems(job)
    for reason, count in Counter(job.report.problems[0] for job in not_run).items():
        print(f"{count} jobs were {reason}.")
    if again := [job.name for job in failed if job.kind is not Kind.BUILD]:
        print(f"To run only those that failed: tools/test {' '.join(again)}")

    counts = sum((job.report.counts for job in jobs), Counter[str]())
    # A job can fail without a failed test, as when its JVM crashes. The last line must not look clean then.
    errors = counts["error"] + sum(set(job.report.counts) <= {"tests"} for job in failed + not_run)
    print(f"{'FAILED' if failed or not_run else 'PASSED'}. "
          f"Tests run: {counts['tests']}, Failures: {counts['failure']}, Errors: {errors}, Skipped: {counts['skipped']}")
    # A check that has no tests of its own, such as a planted bug, counts as one. A step of the build or an open bug is no pass.
    others = [job for job in jobs if not job.report.counts and not job.report.problems and job.kind not in (Kind.BUILD, Kind.BUG)]
    passed = counts["tests"] - counts["failure"] - counts["error"] - counts["skipped"] + len(others)
    print(f"{passed} passed, {counts['failure'] + errors + counts['skipped']} failed")


def print_problems(job: Job) -> None:
    for problem in job.report.problems[:MAX_PROBLEMS]:
        print(f"         {problem}")
    if len(job.report.problems) > MAX_PROBLEMS:
        print(f"         and {len(job.report.problems) - MAX_PROBLEMS} more")


def log_lines(job: Job) -> list[str]:
    return job.log.read_text(encoding="utf-8", errors="replace").splitlines()
