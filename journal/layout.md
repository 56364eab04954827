# The layout of the sources

## The problem

At `24d70f09` one folder of `pool` had 106 files, one of `node` 72, and seven more had over 40. Fifteen of `spark`'s 24 packages formed one cycle.
Many classes had private names, such as `Lineup`, `Whereabouts` and `Desk`. The move had to come before any shuffled rows are kept from night to night,
because `Fingerprint` hashes class names.

## How it was done

A throw-away script made the move from a table of patterns, so that it could be rehearsed while other changes went on, and then run once on the latest sources.

- It resolved each simple name through the file's imports and package, so `Gate` in the driver was renamed and `Gate` in `chaos` was not.
- It asked the Java compiler, before moving anything, which package-private declarations would be used from another package, and made only those public.
  That was over 900, where a trial of fewer moves had needed 280. This is the price of the move: the compiler hides less than before.
- Jackson writes a record's public `isX()` methods as JSON, so each such method that became public was checked. None belongs to a stored record.
- It printed the uses that run against the best order of the packages, and the table was changed until few remained.

## What was tried

| Choice | Result |
|---|---|
| All job classes in one package, `jobs` | 42 files, and 16 uses from `catalog` that closed a cycle |
| `jobs` for the records, below `catalog`, and `journal` for what submits and changes them, above it | Chosen. It leaves 5 such uses |
| File formats below the listing of files in `load` | 9 uses against the order. With `load.source` below `load.format`, and four classes moved, there are none |
| `link.udp` and `link.tcp` under a new package `carpool.transport` | Not taken. Programs that drive a shuffle worker import `carpool.link`, so only the module was renamed |
| The `chaos` command in `cli`, starting another process | Not taken, since its options need the enums of faults. `cli` finds the command with a service loader instead. The tests of the manual moved to `chaos`, where every command is on the class path |

The uses that still close a cycle are listed in [package-cycles.txt](../system-tests/src/test/resources/package-cycles.txt). Most involve
`org.apache.spark.carpool`, which holds whatever needs Spark's private members, from any layer. Dividing it by layer would remove them.

Only types and some variables were renamed. The fields of stored records, the command line and its JSON keep their words, such as `keepers` and `crews`.
Many comments still use the old words.

## The night before and after

`24d70f09` and the commit of the move, `68dc1764`, ran the night in turn on 32 cores: 30M rows, nodes 2,10,3, 294 Mbit/s, fresh pools.
All 40 outputs equalled DuckDB's in each run, and had the same digests in all six. The host was busy during the first pair of runs.

| | `24d70f09` | `68dc1764` |
|---|---|---|
| The night, seconds | 150.5, 115.9, 112.1 | 123.8, 116.6, 115.6 |
| Its CPU seconds | 3,561, 3,133, 3,066 | 3,189, 3,186, 3,130 |
| Its GB on the link | 1.83, 1.73, 1.82 | 1.84, 1.79, 1.73 |
| Loading, seconds | 74.5, 65.1, 63.6 | 38.4, 36.9, 37.6 |

The night is unchanged. The later commit loads all tables in one process, with `load --all`, and takes 0.58 of the time.

## Seven modules in place of `spark`

`spark` had grown to 78,000 lines, and nothing but habit kept the data path from using the driver. It is now seven modules of 6,500 to 16,100 lines, each of which sees only those before it.

| Choice | Result |
|---|---|
| Seven folders at the root | Not taken. They share Spark's libraries and the Scala build, so they lie under `spark/`, whose pom is their parent |
| All tests in the last module | Not taken. Each test went to the module of the class that it tests, or to the lowest one that has all the classes it uses. Fixtures are shared through test jars |
| Version 4.9.5 of the Scala plug-in | It loads a cold compiler for each of the fourteen compilations. They filled a code cache of 240 MB, and a build on a busy host took 631 s |
| Version 4.10.0, which keeps one compiler, and a code cache of 1 GB | Chosen. A full compilation took 193 s on a host that was less busy |

Of the 39 files that went to a lower module than their package, 38 got new packages. That ended four of the listed cycles. Their class names are in fingerprints, but so is the build, so nothing is lost that an upgrade would have kept.

**The split silently weakened two tests,** which went on passing. One read the classes in `target/classes` to check that the data path uses no bytecode patch, and now saw a twelfth of them. It is now `DataPathTest`, and asserts that it has found each package.
The other looked for sources only in folders at the root.
