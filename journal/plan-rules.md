# One list of planning rules

## The problem

Rules were applied in seven places: three functions of `JobPlan`, `Draft`, `AdaptivePlanner`, `FasterOperators`, and the programs' `Extensions` and `PoolExec`. That had five costs.

- `AggregatesByJoinKeys` was wired into the SQL jobs' path only. Scripts and programs ran `UnevenAggregates`, which takes it back, but never the rule itself.
- Four functions each decided what a rule may change, with slightly different lists.
- A user had no way round a bad rule, and no way to see which had fired.
- An optional rule that threw was only logged in all system tests but one.
- 23 branches on `revision`, with `SkewedJoins` and its two operators, kept the rules of earlier releases alive for their recorded plans. Every new rule added a branch.

## What there is now

`PlanRules` lists 38 rules in eight phases, 28 of them optional. `RuleRunner` skips, validates and logs them. `FixedParts` says what may change. [The guide](../docs/plan-rules.md) has the user's side.
Nothing here is meant to make an SQL job faster, and its plans are the same as before (see "Checks").

## Where the list lives

The rules that follow the rows use `Stage` and `Draft`, and those two run rules themselves, as a plan is cut and bound. So a list that names every rule closes a cycle of packages.

| Option | Why not, or what it costs |
|---|---|
| A list of names and flags in `plan`, to which `adaptive` binds its code by name | A rule would be in two lists. A rule that needs `kept`, as one that reads stored runs will, could not be named either. |
| Two lists, one below `Stage` and one above | The order of all rules could again be read in no one place. |
| Finding the list with a `ServiceLoader` | It hides the cycle from `ArchitectureTest`, and removes none. |
| **The list on top, in `plan.jobs`, and a small interface, `StageRules`, below** | `Draft`, `StageCutter`, `Recursion` and `Binder` each take one more argument. |

Only the last was built. It also divided the package `plan`, which had 39 files: `plan.jobs`, `plan.exchanges` and `plan.sharing` took 13 of them. No class that a fingerprint names was moved.

A rule's flags are in the list and not on its object, because the last phase's rules are in the module `operators`, which does not know the optimiser.

## What making every rule optional or required turned up

- **`UnevenSharing` was two rules.** Its second half gives a sort its own shuffle when stripes are uneven, and without that the sort cannot write its files. That half is now the required `UnevenStripes`.
- **`PagedRows` was two as well,** one required and one optional, under one name. The optional one is `PagedOutput`.
- **`ColumnarMaps` inserted Spark's transitions itself,** and so changed every plan, even where it did nothing. `RowTransitions` now follows it.
- **`SmallSides` calls `PruneByRows`** for the broadcast that it has just made. A switch in the runner alone would have left that call on.
- **A rule must not ask anything that can fail.** The first design gave `Replies` a callback, to ask whether a program's files had changed. The runner would have swallowed an I/O error there,
  and a fault would have chosen the job's bytes. `PoolExec` asks afterwards instead, and takes the reply back. For the same reason the thresholds' settings are validated before any rule reads them.
- **The setting is checked where a query's exchanges are planned,** and not in the logical phase. A `SET` command passes through the optimiser too, so a notebook could never have mended a misspelt name.
- **A key's stripes are not one of the rules before cutting,** although they run right after them. A night chooses them by looking at each job's plan without them, so they have their own phase.

## Programs

`AggregatesByJoinKeys` now serves every query of a script or a program. The join's rows stay in the same partitions, so even code that sees partitions can tell only the order of ties.
It leaves users' functions and rows from outside the pool alone, as it does in SQL jobs. It saves the second shuffle of the groups, from 50 million rows up. [Its own page](fewer-exchanges.md) has the gain, which was not measured again for programs.

`Replies` says itself why it serves only saved queries that observe nothing (`QueryUse`). Stripes stay with SQL jobs, because they are chosen for a whole night before any job runs.

## Which rules fired

Spark has a `QueryPlanningTracker` for each thread, and `RuleLog` is the same idea. A log inside the plan was the alternative, but a stage is shared between jobs and bound more than once.
Plans are compared only while a log is watching, so a driver does not pay for it.

The last phase runs as a stage is bound. `explain` binds only the stages that it samples, once for all jobs, and never the last one. So it now binds every stage once more, to no rows.

## Earlier revisions

| Option | |
|---|---|
| Keep the branches | Each later rule would be written twice, and only unit tests ever ran the old halves. |
| One new number for everything | It would refuse the recorded plans of 0.5.0, whose bytes cannot differ. |
| **One number for SQL and streaming jobs, and one for programs** | Jobs stay at 4. Programs go to 5, since they have gained a rule. |

A recorded plan of another revision is refused at once, with the name of its release, which can replay it on any machine.
That advice is useless for an output in an upgraded pool, since no earlier release can open the pool. So `reference` tries today's rules there. Equal files are a true check, and most old outputs have them. If they differ, it names the release.
That also replaced a special refusal for sorts of earlier releases.

The stages of split windows have new ids, because `WindowRanges` lost the flag that chose between two revisions. Their bytes are the same.

## Checks

`OptionalRulesTest` runs two of the five random queries above each of six sources, and 15 queries that aim at one rule each. It notes which rules fire, and runs two of each rule's queries again without it.
The rows must be equal. If the rule claims to keep the bytes, each row must also keep its partition and its place. Trying every rule on every query that triggers it is left to `-Dplans.all=true`.

Its first run found no query for four rules. Three of them sample an eighth of a table's chunks, and the table had only four. The fourth needs a key with three times a partition's mean, which half of the rows in four partitions is not.

The run with all queries found a fault that the default rules had hidden. `CheaperExpressions` rewrote a sum in the keys of a sort, but not in those of Spark's aggregate above it, so the plan seemed to lack its sort.
The runner dropped the rule for that stage, and no row was wrong. It now leaves that sort's keys alone.

The benchmark's 40 jobs were compared on tables of a million scans:

- With `spark.carpool.hotKeys.minRows=5000`, `carpool explain --json` gives the same ids and bytes for all 115 shuffles, with the build before this change and with this one.
- Release 0.5.0 ran the night and wrote the 40 recorded plans. This build replays each of them to identical files.
