# Fingerprints

A stage's output is stored under its fingerprint, and reused by later attempts and by other jobs (P5). Two different plans with one
fingerprint give a wrong result. Two fingerprints for one plan only cost a rerun. So every doubt is settled towards "different".

## Options

- `semanticHash` and `treeString` both missed changed inputs (from the design, not reproduced). The first has 32 bits, and the second
  cuts long lists short and prints addresses.
- A hand-written case for each operator and expression would miss a field that a later Spark adds.
- **A walk over the case classes' fields, into SHA-256.** New fields count by themselves. We took this one.

## What the walk does besides

| Part | Treatment |
|---|---|
| Expression ids | Numbered in the order met |
| Names of columns, aliases, lambda variables, subqueries | Left out: some contain expression ids. So a leaf's identity must say which columns it reads |
| Literals, `VALUES`, `IN` sets | By type and exact bits. Sets in sorted order |
| Leaves | `Identified.identity` and the output's types. Ranges and `VALUES` with their number of slices |
| Closures, and classes of the user's | Their Java serialisation, unless it refers to a broadcast, an RDD or an accumulator |
| Places in the query's text | Left out: they only reach error messages |
| Other leaves, case classes with a second parameter list, what can't be serialised | A random fingerprint, which matches nothing |

Settings and code are not in a plan. The caller adds them. That goes for a UDF's byte code too: serialisation has only its name.

## Evidence

`FingerprintTest` takes the night's 40 jobs and some 70 near misses (0.0 and -0.0, lists that differ in their 301st element, swapped
lambda arguments, closures over different numbers). All differ from each other, and all match in a fresh JVM that plans them in reverse.

At first jobs 09 and 16 did not match. The walk was right: Spark really had planned them differently
(see [byte-identical output](byte-identical-output.md)). The design's 51 matches of 51 did not show this; presumably both of its
applications planned the jobs in the same order, and so had the same expression ids.

## Random seeds and the clock

An independent check found that a stage with `rand()` reused none of its 52 finished maps after its driver was killed. Spark draws a seed each time it
analyses a query, and puts the time into the plan as a literal, so the second driver's stage had another fingerprint. Leaving the seed out of the fingerprint would
have mixed the rows of two seeds in one stage. Instead the seeds now follow from the night's id and the job's name, and the time is journalled with the job's other
decisions (`SeedsAndClock`). `TABLESAMPLE` draws its seed in the parser, where we cannot tell it from a user's, so it is still mapped again.
