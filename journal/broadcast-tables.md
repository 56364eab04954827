# The memory of broadcast joins

Carpool broadcasts a join's rows as columnar blocks, and each executor builds the hash table for itself. Spark's memory manager counts the blocks, which are small, and not the table. Two kinds of sound job failed on nodes with 784 MB of heap.

## Tables outlived their jobs

Nothing released a broadcast. Its table stayed until the driver's garbage collector happened to free the broadcast object. After 40 finished joins an executor held 40 tables and 687 MB. Of 16 jobs that each broadcast a million strings, the fifth failed in one run and the eleventh in another.

| Option | Outcome |
|---|---|
| Destroy a broadcast when its stage ends | Not built. A late copy of a task would fail to fetch it, and its node would be blamed |
| Unpersist it when the stage's last job ends, or when its program ends | Chosen. Executors drop their copies, and a late task can still fetch the driver's |
| That alone | Not enough: a program keeps its stages for later actions, so one script with many joins would still fill the heap |
| Broadcast the built table, so that Spark counts it | Not built. The table is many times the size of the blocks, and would cross the link for every node |
| Hold a table firmly only while a task uses it, and by a soft reference between tasks | Chosen too (`BroadcastTables`). The JVM frees idle tables before it runs out of memory, and the next task builds its table again |

## NOT IN was refused for 26 MB of keys

Spark always broadcasts the subquery of `NOT IN`. Carpool copied all the rows into an array first, and charged 80 bytes for each against a quarter of the heap. So 3.2 million BIGINTs were refused, with advice to remove a hint that the query did not have.

The rows now stream into the table. What to limit instead:

| Option | Outcome |
|---|---|
| The rows' bytes alone | Too lax. Spark's index takes 32 to 64 bytes for each distinct key, beside a row's 24 |
| The finished table, at a quarter of the heap | Too strict, and too late. Spark doubles its arrays, so 140 MB of wide rows take 256 MB, and they were accepted before |
| The rows at a quarter of the heap, and all that the table allocates at half | Chosen. The table asks before each allocation (`JoinTables`), so the job is refused before the heap is full. Before, the array took up to a quarter, and the table had no limit |

The error now also advises `NOT EXISTS`. `RowsBroadcastTest` and `BroadcastMemoryTest` cover both changes.
