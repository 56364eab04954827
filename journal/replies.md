# Requests and replies

## The problem

Only a shuffle that starts at a table can be coded, because only a table's rows are on several nodes. In eight deeper jobs, with windows and joins on several keys,
the later shuffles and the outputs' second copies were 88% of all bytes. Most of those bytes were columns that the operator only carried along.

## The design

```
 holders   scan ─ number the rows ─ keys and arguments ═══ coded ═══╗                 the request
 owners                                              sort, window, filter, join
                                                     sort by chunk and number
 holders   scan ─ attach ═══ one multicast to all holders ══════════╝                 the reply
                    └─ the next request, a coded shuffle, or the output on two holders
```

| Part | Class |
|---|---|
| Rows that every holder of a chunk can compute | `plan.HeldRows` |
| The operators above one shuffle, and their rewriting | `plan.Request` |
| The choice | `plan.Replies`, by `LinkForecast` and `ColumnWidths` |
| The owner's and the holder's operators | `task.ReplyExec` and `task.AttachExec` |
| A stage with one partition for each chunk | `plan.ToHolders`, `coordinator.Audience.Holders` and `Multicasts` |

**A reply is an ordinary stage.** Its outputs are accepted, journalled, verified, pulled if they are missing and reused after a restart by the code that does so for any shuffle.
The name of the next stage covers their checksums. Only its delivery is new, and [listeners](listeners.md) share that.

**Attaching is a join on the row's number.** A row with no reply is dropped, and one with several is repeated. So the one operator serves windows, dedupes, semi-joins,
anti-joins and lookups, and a request may be trimmed at the mapper, as Spark does for `row_number() = 1`.

**A reply checks its rows.** The owner sums a 64-bit hash of each answered row's number and requested values, and sends the sum with its last reply to a chunk. The holder sums
the same hash over its own rows. So whatever is attached was computed from the very values that it is attached to. That is stronger than comparing the holder's request with
the accepted one, and it also works on a holder that never mapped the request.

A holder reads its rows to their end even if no reply is left. At first it did not, and an earlier reply of the same chain then went unverified.

## Options

| | Bytes for each row | |
|---|---|---|
| No row numbers: replies come in the order of the request's pieces | 0, or a bit for a dedupe | The holder must route its rows again and read from every owner's piece at once, which needs the whole reply in memory. A trimmed request and a join that repeats rows each need a format of their own |
| **Row numbers** | About 1.2 in the reply, and a third of that in the request | Chosen. The holder's sort can spill |
| Send a dedupe the numbers of the dropped rows | About 0 | It is far worse for "the latest row of each key", and the plan cannot tell the two apart. Not built |
| Multicast every reply to every node | The same | It needs no new kind of round, but every disk takes every reply |

**Widths are measured by the loader.** It encodes a scattered eighth of its sample, since a sorted column takes more in a shuffle's piece than in its chunk, and the catalog keeps one byte for each column (`ColumnBytes`).
A sampling stage at the job's start would also see its filters. But the choice would then come after jobs have agreed on their shared scans, which would go on carrying the wide columns, and `explain` could not show it.
Until revision 3 a table's bytes were divided among its columns by type. That remains for older tables, other jobs' outputs and tables of over 256 columns, and it cannot tell a long string from a short one (`MeasuredWidthsTest`).

What filters and joins do is still a guess. So a plan must send no more than Spark's own under each of 15 extreme guesses: filters that keep all or a hundredth, joins that repeat rows four times,
unmeasured strings of a third or twice the width, and no multicast.

**Replies are tried in series.** A first reply often only breaks even, and pays because the next shuffle becomes a request.

**Wrong guesses.** The guess of no multicast was at first combined with that of narrow strings, and refused a plan that sends a fifth. A job that searches one window's results (04) saved
57% by itself, but in the night its shuffle is sent anyway for other jobs, so such a job gets no reply.

## What it gave

Eight deeper jobs and four of the night's, on 3 million rows, with `--no-share`, on 2,10,3 nodes with a shared executor and a link of 40 Mbit/s. There is **one run of each**, of 24d70f09 and of this change with
[listeners](listeners.md) and [the other rules](fewer-exchanges.md). The second also had other work on aggregates, sorts and joins. Its rows were DuckDB's.
The jobs' figures are the report's shuffles and copies, in MB.

| Job | Before | After | Part | What changed |
|---|--:|--:|--:|---|
| 23 dedupe | 39.1 | 9.4 | 0.24 | One reply |
| 24 sort | 39.1 | 36.3 | 0.93 | |
| 25 enrich | 28.0 | 27.6 | 0.99 | |
| 26 segments | 19.1 | 11.5 | 0.61 | `LateColumns` |
| 41 sessions | 219.0 | 41.9 | 0.19 | Three replies |
| 42 fact table | 294.5 | 156.9 | 0.53 | `EarlyLookups`, listeners |
| 43 as-of features | 132.2 | 67.0 | 0.51 | Two replies, `KeptPartitions` |
| 44 distinct counts | 23.9 | 24.0 | 1.00 | |
| 45 ledger | 46.2 | 21.2 | 0.46 | Three replies |
| 46 slow dwell | 18.0 | 16.9 | 0.94 | `LateColumns` |
| 47 snapshot | 78.3 | 63.8 | 0.81 | Listeners |
| 48 claims | 130.7 | 48.2 | 0.37 | Three replies |
| **41 to 48** | 943 | 440 | **0.47** | The goal was 0.4 |
| **All, by the kernel's count** | 1,084 | 552 | **0.51** | |
| CPU seconds | 674 | 928 | 1.38 | The host was far busier for the second run |
| Seconds | 232 | 241 | 1.04 | The second run was short of cores, and the first of the link |
| MB written to disk | 5,837 | 5,582 | 0.96 | |
| The outputs' size | 501 | 536 | 1.07 | A reply leaves one file for each chunk |

Every job was within 1.16 of its computed load. The steps were not run one by one, so their parts come from the stages: listeners took job 47's second copy from 15.1 MB to 1.2,
`KeptPartitions` removed a shuffle of 25.9 MB from job 43, and `EarlyLookups` took job 42's shuffles from 209 MB to 146.
Nothing was run without multicast. The report's uncoded figure, which is about what the shuffles would then send, fell from 1,060 MB to 713.

The largest stage that is left is job 42's join, at 120 MB. Its replies would be wide, and failed the guess of no multicast.

## More jobs, from revision 2 on

Job 42 failed the extreme guesses by at most 10%, so a plan may now send 15% more under them. Job 47 had no candidate at all, because its partial aggregate of strings sorts and does not hash.
With replies they sent 89.8 and 32.6 MB, and without them 128.4 and 47.8. That is one run of each, on 3 million rows and six nodes in mirrored pairs, by the report's count.
The 15% was fitted to job 42, and has not been tried on other workloads.

[large-replies.md](large-replies.md) goes on with very large tables and kept requests.

[cheaper-replies.md](cheaper-replies.md) has revision 3, and a workload that the rules were not fitted to.

## Programs

A program's query gets replies if its rows are only saved. A reply stage is shipped as any other, with the chunks that it answers (`ReplySpec`). A script's forecast of its shuffles is made with the same replies, and its requests are kept.

**A wrong guess.** We expected Spark's sort by partition folders to keep a reply away from such a save. But a program's save to a path is sorted only as its parts are delivered, so it got one, and every chunk would have left a file in every folder. It now gets none.

## Which jobs get replies

```sql
SET spark.carpool.replies.minRows = never;  -- or a number of rows. 0 uses every reply that is possible, whatever it costs
```

These get no replies:

- a program's query whose rows are not saved, since the program's own code might see its partitions, one that calls `observe()`, and one that is saved to files in partition folders or buckets;
- a job that sets `spark.sql.shuffle.partitions`, since that fixes its number of files, unless it also sets `minRows`;
- a table whose partition folders a join or a subquery might leave out;
- a job with a cached query, a recursion, or a function that is not deterministic;
- a table whose chunks, times the job's partitions, come to over 4 million, unless the reply is the job's last shuffle.
