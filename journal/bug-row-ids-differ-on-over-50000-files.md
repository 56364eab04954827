# Open: On over 50,000 files, a query that leaves out `input_file_name()` gives the rows other ids

**How it shows.** A program added `input_file_name()` and `monotonically_increasing_id()` to a frame of 50,001 files of one row each. Every row had another id in a query that left the file's name out.

**Found by.** A review of [the fix for fewer files](bug-row-ids-differ-between-queries-on-one-frame.md).

**Cause.** That fix gives both queries a copy that has a chunk for each file. Such a copy is limited to 50,000 chunks, because a table's list of them is one document. Above that, the query with the file's name reads Spark's own partitions, and the other reads a copy that is cut to suit the nodes.

**State.** Open. That fix is the only attempt, and it stops at the limit. Letting both queries read Spark's own partitions above it may well work. It was not tried, for lack of time to test it with caches and samples, where the first fix had caused a new bug.

**For users.** Save the frame with its ids once, and query what was saved.

**Test.** `known-bugs/run row-ids-differ-on-over-50000-files` is expected to fail. It takes about three minutes on a busy machine.
