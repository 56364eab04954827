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

**Widths are estimated, not sampled.** The catalog has each table's measured bytes, which are divided among its columns by type. A sampling stage would be more exact. But the choice
would then come after jobs have agreed on their shared scans, which would go on carrying the wide columns, and `explain` could not show it. To make up for that, a plan must send no more than
Spark's own under each of 15 extreme guesses: filters that keep all or a hundredth, joins that repeat rows four times, strings of a third or twice the width, and no multicast.

**Replies are tried in series.** A first reply often only breaks even, and pays because the next shuffle becomes a request.

**Wrong guesses.** The guess of no multicast was at first combined with that of narrow strings, and refused a plan that sends a fifth. A job that searches one window's results (04) saved
57% by itself, but in the night its shuffle is sent anyway for other jobs, so such a job gets no reply.

## What is not done

- **Programs.** A shipped stage would have to say which table it replies to, and a cached frame or a writer may rely on the partitions.
- **Very large tables.** A reply has a piece for each partition and chunk, and is refused beyond 4 million. Larkspur's job 23 would have several hundred million. It needs an owner's partitions to
  reply as one input, and a batch's chunks to be one share. Nothing here has run on a pod of more than 15 nodes.
- **Kept requests.** A request numbers its chunks, so it is not kept from night to night.
