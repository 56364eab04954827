# An executor that only collects garbage

**The problem.** A job that built two lists of 38 MB had not ended after 100 s, and its executors answered only now and then. Its live data was about as large as the old generation. The JVM throws
"GC overhead limit exceeded" only when 98% of its time frees under 2% of the heap, so just short of that a task crawls, and the rules for tasks that run out of memory never apply.

| Option | |
|---|---|
| Lower the JVM's limits (`GCTimeLimit=80`, `GCHeapFreeLimit=10`) | Tried on a program that fills 300 MB: it failed after 9.8 s and 33 full collections, in place of 13.3 s and 49. That gives no bound, and the error strikes whichever thread allocates next. |
| The driver replaces an executor that does not answer | It cannot tell garbage from a paused node, and such an executor answers between collections. |
| Fail the task that fills the heap | Nothing says which one that is, and a task inside one long call, such as `sort_array`, never looks at its flag. |
| **The executor tells the driver, and ends** | Chosen (`GcWatchdog`). |

It ends when collections have taken 85% of the last 15 s, there were five full ones, and each left the old generation 80% full. The count protects a large heap's single long collection, and the fill protects code that calls `System.gc()`.
All its tasks count as having run out of memory. `MemoryRetries` then gives each input a task of its own, the largest node, and at last that node to itself. An innocent task succeeds at the first of these steps. One that may not be repeated fails its job, as after any loss of its executor.

**Naming the key.** Tracking the current key would take a change to every operator that can hold a group, and would cost every row. Instead, once an input has had its last try, one more task reads its partition and only counts,
with 64 counters and for at most 20 s (`LargestKeys`). The key is the one by which the rows were shuffled. A program's stages reach the driver as code, so their errors name only the partition.
