# A save of long values ran the program out of memory

**How it showed.** A program that saved 1,600 rows of 1 MB ended with "ran out of its 1024 MB of memory", though it collected nothing.
Values of 500 bytes were enough if they did not compress.

**Found by.** A tester who used the pool as a client would.

**Cause.** The program's own process delivers a save, on four threads for files and three for a table. Each thread holds a page of the part that it reads, which can be 32 MB,
a batch of 4,096 rows, and a row group or a chunk that it writes. Spark's Parquet writer also takes 100 rows before it looks at their size.

**Fix.** `Parts` looks at the footers. If a row group has over 8 MB in a column whose values average over 2 kB, or 256 bytes when compressed, the parts are
delivered one at a time, in batches of 16 rows, and the writer checks its size from the first row.

**What failed.** The writer's check alone was enough only for values that compress well.

**Test.** `PartsTest` delivers such rows in a process with a program's heap.

**Cost.** Such a save is delivered on one thread, so that step may take up to four times as long. This was not measured. Other saves read their parts' footers once more.
