# Byte-identical output

P1 needs more than equal rows. Files must be equal, and the replicas of a map must agree byte for byte, or they can't
cancel each other's frames. So every *sequence* of rows that enters an exchange or leaves a job must be the same on a
small node and on a large one. Our exchanges deliver rows in a fixed order; `Repeatable` sees to the operators between.

**The problem, measured.** `RepeatableTest` has 20 queries. Stock Spark ran them on one thread, with ample memory and
then with 3 MB. 12 gave other values, 3 the same rows in another order, and 5 the same sequence. After the rewrite all 20
give the same sequences, at the root and at every exchange, and the test asserts that each of them spilled.

## The rewrite

One flag, "order matters", goes down the plan. It is true at the root and under every exchange.

| Operator | Becomes | Order matters below it |
|---|---|---|
| Sort | Our [stable sort](stable-sort.md) | If it does above |
| Hash aggregate that ignores order | The same, then sorted by its keys if order matters above | No |
| Any other aggregate with keys | A stable sort and `SortAggregateExec` | Yes |
| Project, filter, join, union, expand, generate | The same | If it does above, or with `rand()` and the like |
| Top-k, limit, offset, tail | The same selection, with its exchange in the plan | Yes |
| Anything else: windows, samples, the unknown | The same | Yes |

Aggregates ignore order only if they are on a list: `count`, the bit operations, HyperLogLog++, Bloom filters, `min` and
`max` where equal means identical, and exact sums whose overflow can't turn into a null. Their keys must have no collation.

## Decisions

- **`min` and `max` of doubles.** -0.0 equals 0.0, and Spark keeps the first it meets. Four of the night's jobs take such a
  maximum. Treating them as order-sensitive would sort every input row. Turning -0.0 into 0.0 would return a value that is not
  in the data. `FloatExtreme` ranks -0.0 below 0.0, stays a hash aggregate, and returns what Spark could have returned.
- **Sums of doubles, and `avg`, pay for a sort.** `sum(speed_kph)` by truck over 5M pings, scan included: 1.2 s stock,
  2.1 s rewritten (medians of 5, busy machine). The design says up to 5x (not reproduced). No job of the night has one.
  It turned out to be up to ten times, and [the batched aggregate](batched-aggregate.md) now gives the same bits without the sort.
- **`collect_set`** returns a hash table's order. Its hashes are of values, not addresses, and the input order is fixed. Sets of
  strings, doubles, structs, arrays, binaries and wide decimals matched across JVMs, so it needs no extra sort.
- **Wrong guess: that a query has one plan.** With several DISTINCTs, Spark numbers its copies of each row by hash codes of
  expression ids, which depend on what the JVM planned before. Jobs 09 and 16 got other plans in a second JVM, and a query with
  `sum(DISTINCT x)` other sequences. Repairing the physical plan would mean permuting keys in half a dozen operators;
  `DistinctsInQueryOrder` does it on the logical plan, in three.

## The cost

All 40 jobs at 10M rows, on stock shuffles with 10 partitions, `local[4]`, process CPU, the better of two runs on a busy machine:
**530 s stock, 438 s rewritten**. Row counts and sums of row hashes were equal for all 40. The faster sort more than pays for
the extra ones. Jobs that are mostly large aggregates lose: job 27 went from 38 s to 44 s, and job 09 from 28 s to 30 s.

Settings tried on eight jobs, side by side, in seconds of CPU. None is clear of the noise (single jobs moved by 15-20% either way):

| Default | `spark.buffer.pageSize=4m` | `-XX:+UseTransparentHugePages` | Window buffer of 65,536 rows |
|---|---|---|---|
| 62.8 | 60.5 | 59.0 | 61.3 |

Without Spark's map-side `WindowGroupLimit`, job 23 took 29.5 s instead of 33.8 s, and job 04 23.4 s instead of 21.5 s.

## Not covered

- Functions that draw their own random numbers, such as the KLL sketches, and UDFs that do.
- Under ANSI rules, a sum that overflows half way fails the job in some orders and not in others. It never gives another value.
- Nodes of different processor families, where `sin` and its kin may differ in the last bit. Untested.
