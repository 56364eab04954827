# On over 50,000 files, a query that left out `input_file_name()` gave the rows other ids

**How it showed.** A program added `input_file_name()` and `monotonically_increasing_id()` to a frame of 50,001 files of one row each. Every row had another id in a query that left the file's name out.

**Found by.** A review of [the fix for fewer files](row-ids-differ-between-queries-on-one-frame.md).

**Cause.** That fix gives both queries a copy that has a chunk for each file, and such a copy is limited to 50,000 chunks. Above that, the query with the file's name read Spark's own partitions, and the other read a copy that is cut to suit the nodes.

**Fix.** Above the limit, both read Spark's own partitions.

**Test.** `tools/many-files-check`. It takes three minutes, so it is not in the suite.

**Cost.** On that many files, a cache, or a query with a sample, random numbers or row ids, is not coded, and every node must be able to see the files.
