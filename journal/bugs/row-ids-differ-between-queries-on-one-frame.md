# One frame of files gave its rows other ids, and other samples, in another query

**How it showed.** A program added `input_file_name()` and `monotonically_increasing_id()` to a frame of files. A query that left the file's name out gave most rows other ids. And on unequal nodes, if any SQL setting changed between the halves of a `randomSplit`, a tenth of the rows were in both and as many in neither.

**Found by.** A tester, who compared programs with stock Spark.

**Cause.** The two queries read two copies of the files. One with the paths is cut by files. One without is cut to suit the nodes and its name, which has the session's settings in it.

**Fix.** A query that has a sample, random numbers, row ids or partition ids reads the copy with the paths. The files alone say where that is cut.

That alone made the halves of a split overlap if the frame was cached or unpersisted between them, as a tester of the fix found. So a cache is filled from that copy too.
The same tester found other ids in a query with `input_file_block_start()`, which read Spark's own partitions. The copy now has each slice's start and length as well, so a large file's blocks are Carpool's slices.

**Test.** `files.py` in `StockProgramsTest`.

**Cost.** Such a query, and a cached frame of files, has a partition for each file, or each slice of a large one, so it codes less well and saves a file for each. That is very slow on many small files: on 8,000 tiny ones and a busy machine, an aggregation took 43 s instead of 1.8, and a save was stopped after 100 s where it had taken 2.4. Join small files first, or `carpool load` them. A program that also has other queries on those files loads them twice. Its seeded samples differ from an earlier build's.
