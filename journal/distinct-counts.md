# Distinct counts, and partial aggregates that shrink nothing

For several DISTINCTs, Spark's `Expand` copies each row once for each. The copies are shuffled by group and value, and their counts again by group.
Jobs 09 and 16 took a ninth of the night's CPU that way.

## The options

10M rows in chunks of 250,000, and 40 partitions. One run each, on a busy host, with the [batched aggregate](batched-aggregate.md) and with the sample's cost. Each cell has the uncoded megabytes and the tasks' CPU seconds, every stage once. A job had the same files in all three.

| | A: Spark's plan | B: copies, shuffled once by group | C: combinations, copied by the reducer |
|---|--:|--:|--:|
| Job 09: three counts | 46.2, 14.2 | **22.0, 13.0** | 42.1, 8.7 |
| Job 16: trucks and drivers | 9.2, 3.2 | 5.6, 3.7 | **4.5, 1.9** |
| Job 27, by itself | 95.4, 14.6 | 69.5, 13.9 | **64.0, 8.4** |

**Wrong guess: that `Expand` costs the bytes.** Its nulls and tags encode to next to nothing. The bytes go because a shuffle by value scatters each group over all partitions, so that a block has few of a group's
sorted values, and because of the second shuffle. B mends both, and keeps `Expand`.

C takes the least CPU, and its saving is in the map, which runs r times. But it repeats a value for each value that it occurs with. Job 09 has 3.0 million values in its combinations for 1.8 million in its copies, and three
independent columns of 100 values would have a million combinations for 300 copies. The link is what a night waits for, so C is taken only up to 1.2 times the copies' values.

B and C put each group in one task. `count(DISTINCT a), count(DISTINCT b) ... GROUP BY country` must not do that. So no static rule is safe, and `DistinctsByGroup` maps up to four whole chunks first, and at most an eighth of them.
It keeps A if one partition would get three times the mean. A large group that is in none of those chunks is missed, and costs time.

The choice changes no file, because a group ends in the same partition either way and its functions ignore order. So it needs no record. A also stays if the aggregate does not read a table directly, has no keys,
shares another job's shuffle, or has a function that depends on order.

Spark carries the other aggregates through the second level with `first`, which made that level depend on order, and so sorted all its input. Each group has one such row, so it is now `max`. That was not measured by itself.

## A partial aggregate that shrinks nothing

3M rows, 40 partitions, the better of two runs. Each cell has megabytes and CPU seconds.

| Keys, nearly unique in a chunk | Functions | With the partial aggregate | Without |
|---|---|--:|--:|
| truck, time | min and max of one column, count | 13.4, 1.44 | **10.7, 1.11** |
| event | sum, and min and max of one column | 24.6, 2.30 | **18.1, 1.64** |
| customer, time | count, sum | **15.1**, 1.90 | 15.7, 1.48 |
| shipment, type, facility | count, sum | **10.8**, 2.94 | 15.0, 2.24 |

**Wrong guess: that such an aggregate is pure loss.** It also sorts the rows, and sorted keys encode better. It loses bytes where its buffers repeat a column. So `UselessPartials` drops it only then, if a sample's chunks have 97 groups for every 100 rows.
Only tables of 50 million rows are sampled, since most partial aggregates do shrink, and the sample is a stage that the job waits for.

**Not built: deciding within the task, from its first rows.** That would need no sample. But a chunk of 11 million pings from a million trucks in turn looks unique for its first million rows, and then shrinks elevenfold.

The [full-size projection](full-size-projection.md) plans each table as one chunk, so it takes no sample, and shows neither gain.
