# Running the whole suite in one pass

## The problem

CI took 38 to 56 minutes on 32 cores, and nothing quicker told whether a merge was safe. The aim was 20 minutes, and five for a quick tier.
`./carpool` and Maven each compiled everything. System classes ran four at a time in one JVM, in no useful order. A module's unit tests waited for those of
the modules below it, and one failure there skipped all modules above. Each planted bug rebuilt its module and the modules below, after everything else had ended.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| More JUnit threads in the one JVM, with a weighted semaphore | JUnit's work stealing keeps no order, and a thread that waits for `NightTest`'s concurrent methods can take up another class. Twelve classes would share one log and Hadoop's static state |
| Surefire's `forkCount` | It has no weights, and each module has its own count, so nothing bounds the sum. Modules still wait for each other's tests |
| One `mvn surefire:test` for each class | A second JVM for each of 270 classes, and Maven 3.8 finds a sibling module only after `install` or in a build that compiles it |
| **One Maven build, then JUnit's console launcher for each class** | Chosen. Its price is that a test's JVM options must be in the pom's `argLine` property, where both Surefire and `tools/test` read them |

## The rules

- **One budget** of cores, memory and pools covers all kinds of check. The longest ready job starts first, and shorter ones do not overtake one that does not fit.
  Costs are measured from `/proc`, through an environment variable that a pool's daemons inherit. The same variable finds the processes that a job leaves behind.
- **A module's tests start when that module is built**, so the Java modules' tests and the planted bugs use the cores that Scala's compiler leaves idle.
- **`./carpool` takes that build's jars**, unless a source changed after the build began. Its `lib/` had the same file names as that of a build of its own.
- **An eighth of the cores is kept for the classes that inject faults**, by `taskset` on all other checks. Giving each fault test a few cores to itself
  was rejected: the product sizes itself by the cores that it sees, so the tests would change.
- **Small pools and short unit classes run without the optimizing compiler.** That took `TablesTest` and `BadInputTest` from 699 CPU seconds to 590, in one run each.
  The classes that inject faults keep the product's options, so that their timing is unchanged, and so do those that handle many rows.
- **So do the `spark` module's tests, the tests' references and stock Spark.** With the parallel collector too, `PlansFromRowsTest` fell from 100 CPU seconds to 40, `ExactLoadTest` from 103 to 52,
  and a small `carpool reference` from 15.7 to 9.6, in one run each on a busy host. Half way through a run, the tests' own JVMs had used 30% of the CPU, references and loads 13%,
  executors 13%, daemons 13% and the command line 12%. Raising the command line's compile thresholds saved a fifth of its CPU, and was left, since it was not timed on an idle host.
  JDK 17's class archive held only 379 of the 5,276 lambdas that `ClassTour` makes, and making them costs a tenth of a small reference.
- **The known bugs' scripts left CI.** No outcome of theirs could fail it, and three at once took about 21 GB.

## Numbers

Each was taken once, on 8 cores that other builds and pools used too. Wall times are therefore high, and CPU seconds are the better guide.

| | Seconds | CPU seconds | Peak GiB |
|---|---|---|---|
| Compiling all code and tests | 79 to 154 | about 150 | 2 to 3 |
| Assembling and archiving classes for `./carpool` | 36 to 48 | about 60 | 3 |
| About 220 unit classes, summed | 4,300 | 5,000 | up to 8 each |
| One planted bug | 10 to 20 | about 70 | 4.5 |
| `WrongBytesTest` | 124 | 210 | 5.9 |
| `LostNodeTest` | 260 | 470 | 3.8 |
| `ChaosOnStorageTest` | 286 | 890 | 8.9 |
| `ChaosTest` | 270 | 1,130 | 9.5 |
| `ChaosWithProgramsTest` | 624 | 1,250 | 10.3 |
| `ProgramsTest` | 773 | 1,390 | 8.5 |

**The limit is CPU.** Twenty minutes of 32 cores are 38,400 CPU seconds. The build, the unit tests and the planted bugs take about 6,300, which leaves 550 for
each of 58 system classes if no core is ever idle. The six above, which include the heaviest, average 890. No order of the jobs can beat that sum:
beyond it, the tests must start fewer JVMs.

The first run of everything, in two parts on a host that had other work, took 38,700 CPU seconds: 31,100 for 59 system classes, 6,000 for the unit tests and 1,100 for the planted bugs.
So 20 minutes would need every core busy throughout. With 77 GiB available, memory admitted only eight pools while `NightTest` held its 28 GiB, and over a third of the cores idled.
Twelve classes took over six minutes there. They were not split, because each half would start a pool of its own, and the run waits for CPU and not for its longest class.

`ChaosWithProgramsTest` is over six minutes and stays whole: it is one seeded run, and two halves would inject other faults. It starts among the first.

## What went wrong

- Deleting each module's jar before the build made Maven recompile everything that depends on it: 91 s with no source changed. Keeping the current version's jars made that 11 s.
- The first estimate for a new class used only its pool's size, which put long classes with small pools last. It now counts test methods too.
- Sampled CPU time fell to nearly nothing when a JVM had exited and its parent had not yet waited for it. The total now never decreases.
- All of `LostNodeTest` is too long for the quick tier, which runs only the method that destroys each node in turn.

## Lint

ShellCheck, Ruff and mypy found no bug, only missing annotations and reused names. With `--check-untyped-defs` mypy reported 73 errors in `tools/` alone, mostly
unannotated empty lists and unchecked regular expression matches. So it checks the product's Python in full and the test runner strictly. In other scripts and
in test programs it checks top-level code and the functions that have types.
