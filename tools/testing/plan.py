"""Turns the names on the command line into jobs, and adds the steps of the build that they need."""
import os
import shutil
import sys
from collections import Counter
from dataclasses import dataclass, field
from fnmatch import fnmatchcase

from . import costs, junit
from .costs import Cost
from .job import Job, Kind
from .planted_bugs import BUGS, PlantedBug
from .project import RESULTS, ROOT, Module, TestClass, modules, test_classes, version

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
# These modules' tests mostly plan queries and start commands.
PLANNING_MODULES = ("spark", "system-tests")
POOL_OPTIONS = ("CARPOOL_CLIENT_OPTS", "CARPOOL_DAEMON_OPTS", "CARPOOL_EXECUTOR_OPTS")
# Maven is soon done, so it runs on C1 alone. The code cache would then be too small for the Scala compiler.
MAVEN_OPTS = "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=1g -XX:+UseParallelGC"


class BadName(Exception):
    pass


@dataclass(frozen=True)
class Check:
    job: Job
    names: tuple[str, ...] = ()
    """What selects it, besides the job's name and kind."""
    module: Module | None = None
    """The module whose compiled tests it needs."""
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
    return Check(Job("benchmark-scripts", Kind.SYSTEM, lambda: command, Cost(30, 2.2, 2), ROOT / "tools"))


def planted_check(bug: PlantedBug) -> Check:
    command = [sys.executable, "-B", "-m", "testing.planting", bug.name]
    job = Job(f"planted-{bug.name}", Kind.PLANTED, lambda: command, Cost(15, 5, 4.5), ROOT / "tools")
    return Check(job, module=next((test.module for test in test_classes() if test.name == bug.test), None))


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
            *junit.command(test.module, RESULTS / name, [*BRIEF_JVM, *jvm_options] if has_no_hot_loop else jvm_options),
            "--details=testfeed", f"--select-class={test.full_name}",
            *(f"--include-methodname=.*#{method.replace('*', '.*')}" for method in methods)]

    job = Job(name, Kind.SYSTEM if test.is_system_test else Kind.UNIT, command, costs.estimate(test), test.module.folder)
    job.is_junit = True
    job.injects_faults = test.injects_faults
    return Check(job, (test.full_name, *test.module.groups), test.module, methods)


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
    has_pools = any(check.job.kind.has_pool for check in checks)
    needed = [module for module in modules() if has_pools or any(check.module == module for check in checks)]
    if not needed:
        return []
    compiler = prepare_compiler(needed, has_pools)
    for_pools = prepare_pool_steps(compiler) if has_pools else []
    for check in checks:
        if check.job.kind.has_pool:
            check.job.after, check.job.inputs = for_pools, [job.output for job in for_pools if job.output]
        elif check.module:
            check.job.after, check.job.inputs = [compiler], [check.module.class_path_file]
        elif check.job.name == "lint-format":
            check.job.after = [compiler]  # Two Mavens must not download into one repository at once.
    return [compiler, *for_pools]


def prepare_compiler(needed: list[Module], has_pools: bool) -> Job:
    for module in needed:
        # ./carpool would take the jars of other versions too. Deleting a current jar would recompile all that depends on it.
        old_jars = [jar for jar in module.folder.glob("target/*.jar") if not jar.stem.removesuffix("-tests").endswith(f"-{version()}")]
        for stale in (module.class_path_file, *old_jars):
            stale.unlink(missing_ok=True)
        shutil.rmtree(module.folder / "target/dependency", ignore_errors=True)
    return build_step("compile", Cost(90, 2, 3), [
        "env", f"MAVEN_OPTS={MAVEN_OPTS} {os.environ.get('MAVEN_OPTS', '')}",
        "mvn", "--threads", "1C", "--fail-at-end", "--no-transfer-progress", "-DskipTests", "--also-make",
        "--projects", ",".join(str(module.folder.relative_to(ROOT)) for module in needed), "package",
        *(["dependency:copy-dependencies@for-launcher"] if has_pools else []), "dependency:build-classpath@for-tests"])


def prepare_pool_steps(compiler: Job) -> list[Job]:
    # ./carpool takes the jars in target/ if no source is newer than the file target/packaged.
    started = RESULTS / "compile.started"
    started.touch()
    script = 'trap "rm -f target/packaged" EXIT; touch -r "$0" target/packaged; ./carpool --version'
    launcher = build_step("launcher", Cost(20, 2, 2), ["bash", "-c", script, str(started)])
    launcher.after, launcher.inputs = [compiler], [RESULTS / compiler.name / "passed"]
    if "PYSPARK_PYTHON" in os.environ:
        return [launcher]
    pyspark = build_step("fetch-pyspark", Cost(5, 1, 1), ["tools/fetch-pyspark"])
    return [launcher, pyspark]


def build_step(name: str, cost: Cost, command: list[str]) -> Job:
    return Job(name, Kind.BUILD, lambda: command, cost, output=RESULTS / name / "passed")
