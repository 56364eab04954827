# A program's appends, when it runs again

## The problem

A restarted program runs its writes again, and should append once. At first every segment and file carried the id of the *run*, which
changes only when the job completes, and an attempt hid or removed all that had it. Reading that rule showed a way to lose data: a nightly
job appends Monday's rows and fails later, and Tuesday's run, with the same command line, removes them. A Connect server's restart removed
its sessions' appends in the same way.

## The options

None of this is a matter of speed, so each was judged by the programs that break it.

| An earlier append is | Breaks |
|---|---|
| Removed by any later attempt of the run | The nightly job above |
| Always kept, as in Spark | Any restart appends twice |
| Replaced by the write of the same number, within one submission | `for file in inbox: append, then move it away`. The restart's first write is another file's. |
| Hidden from the restart until it is replaced | That loop, if it ends by rewriting the table from what it can see |
| Kept, and the same write skipped | A source grew meanwhile, and a later step records how far it was read |
| **Replaced only by a write of the same work, as that commits** | Work that can't be recognised is appended twice. The report says so. |

## The choice

Each write has a `Mark` with two keys, and supersedes an earlier attempt's write that shares either.

- **Its rows**: the sum of their digests, which no order or number of files changes. That costs one more local pass over the delivered copy.
  It is the only key that holds between submissions, because a snapshot stamped with `current_date()` is the same query every night.
- **Its query** (`QueryKey`), within one submission: the analysed plan without drawn seeds, and without a column of one time that lies within the
  attempt. (Leaving out every such column lost a backfill's first hour: the restart skipped it, and its second hour took that for itself.) A table counts
  as its first segment and those of this run. So it may have grown, but a staging table that was emptied is another, and so is a log of
  finished work that the first attempt added to. Files count by name, size and time. A database never matches.

A table's segments are exchanged in one transaction. At a path the new files are committed first and the old ones deleted then, so a crash
between leaves both, until the next attempt replaces both. A write that may not overwrite goes ahead if all that is there is of
earlier attempts, and it supersedes some. At first it had to supersede all, and a program that made a table and then appended to it could
not be restarted.

A partition overwrite first put the rows that it spared in one segment with the new ones. They lost their mark, and a restart appended them
again. Now they get a segment for each mark, all in one commit, which costs a write for each append that is partly overwritten. Failing
the restart would have been simpler, but would have left the job stuck.

Leaving out every seed let `sample(seed=2)` replace `sample(seed=1)` when the restart skipped the first. PySpark draws its seeds before Spark
sees them, so a plan does not say whose a seed is. Its size does: a drawn one is under 2⁴⁸ once in 30,000 times, or always for
`TABLESAMPLE`, and then both writes are kept and reported.
