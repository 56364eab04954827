# A job fails when its copy of a lake's table is evicted at once

**How it showed.** `LakeCacheRoomTest` failed in about one run of six on a busy host. A job said that no node had a chunk of its cached table.

**Wrong guess: the small disks were full.** The runner had cut the message at 200 characters, before the cause. It now prints 1,500.

**The cause.** A node deletes the chunks of a failed load without waiting for the night's jobs. It recognizes them by never having seen them in the catalog. But it reads the catalog only now and then, and a cached partition can be
committed, chosen by a job and evicted by another job between two readings. A user's table is safe in that case, since the night's snapshot still names its chunks.

| Option | |
|---|---|
| Keep every failed load until the night ends | A load that filled the disks would then fail the night |
| Each reader claims the chunks that it will read | A call for each chunk and each query |
| The job that evicts claims the chunks first | Every path that drops a cached segment would have to remember it |
| **A fill claims its chunks for the running jobs, just before its commit** | Chosen. The mechanism existed for statements with several inserts. It costs each holder one more reading of the chunk, which it has just written |

`ExpiredSessionTest` evicts five copies at once. Before the fix the nodes kept none of their ten files.
