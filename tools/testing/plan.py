"""Turns the names on the command line into jobs, and adds the steps of the build that they need."""
import os
import sys
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from fnmatch import fnmatchcase
from itertools import pairwise

from . import archive, costs, junit
from .costs import Cost
from .job import Job, Kind
from .planted_bugs import BUGS, PlantedBug
from .project import RESULTS, ROOT, Module, TestClass, modules, test_classes

QUICK = ("lint", "SimulationTest", "LostNodeTest#everyOutputIsFetched*", "WrongBytesTest")
QUICK_UNIT_SECONDS = 10
# For each of a script's three tries.
KNOWN_BUG_SECONDS = 600
# These keep the optimizing compiler, and so do the pools of the tests that inject faults.
FULL_SPEED = (
    "NightTest", "SameBytesTest", "DemoTest", "LinkBytesTest", "LargeStageTest", "RepeatableTest", "FullSizeNightTest",
    "WideSchedulerTest", "PagesTest", "StableSortTest", "StableRecordsTest", "GroupSizeLimitsTest", "BlockFormatTest")
# JVMs that handle few rows spend more on the optimizing compiler than it saves.
ONLY_C1 = "-XX:TieredStopAtLevel=1"
BRIEF_JVM = (ONLY_C1, "-XX:ReservedCodeCacheSize=240m", "-XX:+UseParallelGC", "-XX:ParallelGCThreads=2", "-XX:MetaspaceSize=256m")
# A simulation keeps little and allocates fast, so the default collector would take gigabytes and much of its time.
OWN_OPTIONS = {"FastLinkTest": ("-Xmx1500m", "-XX:+UseParallelGC", "-XX:ParallelGCThreads=2")}
# These modules' tests mostly plan queries and start commands.
PLANNING_MODULES = ("spark", "system-tests")
POOL_OPTIONS = ("CARPOOL_CLIENT_OPTS", "CARPOOL_DAEMON_OPTS", "CARPOOL_EXECUTOR_OPTS")
# With the modules that they depend on, these are all that ./carpool runs.
PRODUCT = ["cli", "chaos", "spark/driver"]
# Fewer test classes would not gain what the archive of Spark's classes costs to make.
MIN_TO_ARCHIVE = 10
# Maven is soon done, so it runs on C1 alone. The code cache would then be too small for the Scala compiler.
MAVEN_OPTS = "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=1g -XX:+UseParallelGC"


class BadName(Exception):
    pass


@dataclass(frozen=True)
class Check:
    job: Job
    names: tuple[str, ...] = ()
    """What selects it, besides the job's name and kind."""
    modules: Sequence[Module] = ()
    """The modules whose compiled tests it needs."""
    methods: list[str] = field(default_factory=list)
    """Patterns for the methods to run. If there are none, the whole class runs."""

    def matches(self, pattern: str) -> bool:
        return any(fnmatchcase(name, pattern.partition("#")[0]) for name in (self.job.name, self.job.kind.value, *self.names))


def all_checks(jvm_options: list[str]) -> list[Check]:
    uses = Counter(test.name for test in test_classes())
    checks = [lint_check("scripts"), lint_check("format"), runner_check(), benchmark_scripts_check(), *map(planted_check, BUGS)]
    checks += [known_bug_check(script.parent.name) for script in sorted(ROOT.glob("known-bugs/*/run"))]
    for test in test_classes():
        name = test.name if uses[test.name] == 1 or test.is_system_test else test.full_name
        checks.append(class_check(test, name, jvm_options))
    if repeated := [name for name, count in Counter(check.job.name for check in checks).items() if count > 1]:
        raise BadName(f"two test classes are called {repeated[0]}. Rename one")
    recorded = costs.read(costs.RECORDED)
    for check in checks:
        check.job.cost = recorded.get(check.job.name, check.job.cost)
    return checks


def lint_check(part: str) -> Check:
    return Check(Job(f"lint-{part}", Kind.LINT, lambda: ["tools/lint", part], Cost(30, 1.5, 1)))


def runner_check() -> Check:
    return Check(Job("runner", Kind.UNIT, lambda: [sys.executable, "-B", "-m", "testing.selftest"], Cost(10, 1, 0.1), ROOT / "tools"))


def benchmark_scripts_check() -> Check:
    command = [sys.executable, "-B", "-m", "testing.benchmark_scripts"]
    return Check(Job("benchmark-scripts", Kind.SYSTEM, lambda: command, Cost(30, 2.2, 2), ROOT / "tools"), modules=modules())


def planted_check(bug: PlantedBug) -> Check:
    command = [sys.executable, "-B", "-m", "testing.planting", bug.name]
    job = Job(f"planted-{bug.name}", Kind.PLANTED, lambda: command, Cost(15, 5, 4.5), ROOT / "tools")
    return Check(job, modules=[test.module for test in test_classes() if test.name == bug.test])


def known_bug_check(name: str) -> Check:
    command = ["known-bugs/run", "--timeout", str(KNOWN_BUG_SECONDS), name]
    return Check(Job(f"bug-{name}", Kind.BUG, lambda: command, Cost(150, 2, 7), injects_faults=True))


def class_check(test: TestClass, name: str, jvm_options: list[str]) -> Check:
    methods: list[str] = []

    def command() -> list[str]:
        has_small_pool = test.is_system_test and not job.injects_faults and test.name not in FULL_SPEED
        is_short = job.cost.seconds < QUICK_UNIT_SECONDS  # An unmeasured class is not.
        has_no_hot_loop = is_short or test.module.groups[0] in PLANNING_MODULES and test.name not in FULL_SPEED
        return [
            "env", *(f"{variable}={ONLY_C1} {os.environ.get(variable, '')}" for variable in POOL_OPTIONS if has_small_pool),
            *junit.command(test.module, RESULTS / name, [*BRIEF_JVM, *jvm_options] if has_no_hot_loop
                           else [*OWN_OPTIONS.get(test.name, ()), *jvm_options]),
            "--details=testfeed", f"--select-class={test.full_name}",
            *(f"--include-methodname=.*#{method.replace('*', '.*')}" for method in methods)]

    job = Job(name, Kind.SYSTEM if test.is_system_test else Kind.UNIT, command, costs.estimate(test), test.module.folder)
    job.is_junit = True
    job.injects_faults = test.injects_faults
    return Check(job, (test.full_name, *test.module.groups), [test.module], methods)


def select(checks: list[Check], patterns: list[str]) -> list[Check]:
    if "quick" in patterns:
        short = [c.job.name for c in checks if c.job.kind is Kind.UNIT and c.job.cost.seconds <= QUICK_UNIT_SECONDS]
        patterns = [pattern for pattern in patterns if pattern != "quick"] + [*QUICK, *short]
    for pattern in patterns:
        if not any(check.matches(pattern) for check in checks):
            raise BadName(f"nothing is called {pattern}. `tools/test --list` prints the names")
    for check in checks:
        methods = [pattern.partition("#")[2] for pattern in patterns if check.matches(pattern)]
        if all(methods):
            check.methods.extend(methods)
    return [check for check in checks if not patterns or any(map(check.matches, patterns))]


def prepare_build(checks: list[Check]) -> list[Job]:
    """Returns the steps of the build, makes the checks wait for them, and deletes what they made last time."""
    needed = [module for module in modules() if any(module in check.modules for check in checks)]
    for module in needed:
        module.class_path_file.unlink(missing_ok=True)
    for_pools: list[Job] = []
    if any(check.job.kind.has_pool for check in checks):
        # The Java modules' tests run while Scala is compiled, and pools need not wait for the Spark modules' tests.
        product = maven_step("compile", PRODUCT, "compile")
        mavens = [
            *compile_tests("compile-java-tests", [module for module in needed if not module.needs_spark]), product,
            *compile_tests("compile-spark-tests", [module for module in needed if module.needs_spark])]
        for_pools = prepare_pool_steps(product)
    else:
        mavens = compile_tests("compile", needed)
    for earlier, later in pairwise(mavens):
        later.after = [earlier]
    steps = mavens + for_pools
    for check in checks:
        # Two Mavens must not download the same file at once, so Spotless waits too.
        if check.modules or check.job.kind.has_pool or check.job.name == "lint-format":
            check.job.after = steps
        check.job.inputs = [module.class_path_file for module in check.modules]
        check.job.inputs += [job.output for job in for_pools if job.output and check.job.kind.has_pool]
    if archive.TOURED in needed and sum(any(module.needs_spark for module in check.modules) for check in checks) >= MIN_TO_ARCHIVE:
        archiver = build_step("archive", Cost(1, 1, 1), [sys.executable, "-B", "-m", "testing.archive"])
        archiver.folder, archiver.after, archiver.inputs = ROOT / "tools", mavens, [archive.TOURED.class_path_file]
        return [*steps, archiver]
    return steps


def compile_tests(name: str, needed: list[Module]) -> list[Job]:
    projects = [str(module.folder.relative_to(ROOT)) for module in needed]
    return [maven_step(name, projects, "test-compile", "dependency:build-classpath@for-tests")] if needed else []


def maven_step(name: str, projects: list[str], *goals: str) -> Job:
    """No goal here may make jars. Zinc knows the API of a module's folder of classes, but of a jar only that it has changed."""
    return build_step(name, Cost(90, 2, 3), [
        "env", f"MAVEN_OPTS={MAVEN_OPTS} {os.environ.get('MAVEN_OPTS', '')}",
        "mvn", "--threads", "1C", "--fail-at-end", "--no-transfer-progress", "--also-make", "--projects", ",".join(projects), *goals])


def prepare_pool_steps(compiler: Job) -> list[Job]:
    # ./carpool takes the classes in target/ if no source is newer than the file target/compiled.
    started = RESULTS / "compile.started"
    started.touch()
    script = 'trap "rm -f target/compiled" EXIT; touch -r "$0" target/compiled; ./carpool --version'
    launcher = build_step("launcher", Cost(20, 2, 2), ["bash", "-c", script, str(started)])
    launcher.after, launcher.inputs = [compiler], [RESULTS / compiler.name / "passed"]
    if "PYSPARK_PYTHON" in os.environ:
        return [launcher]
    pyspark = build_step("fetch-pyspark", Cost(5, 1, 1), ["tools/fetch-pyspark"])
    return [launcher, pyspark]


def build_step(name: str, cost: Cost, command: list[str]) -> Job:
    return Job(name, Kind.BUILD, lambda: command, cost, output=RESULTS / name / "passed")
