# A night reads the tables as they were at its submission

A job was planned from the catalog as it was at that moment, and every new driver planned it again. After `drop --segment` and the loss of
the driver's node, a started job completed on half its rows. A job that waited for another saw the smaller table with no fault at all.
`SnapshotsTest` reproduced the second on the old code: a program counted 20,800 rows where its night had 40,000.

## Options

These were argued, not measured.

| Option | |
|---|---|
| Refuse a drop, or make it wait, while a night runs | Loads replace tables too, and a busy pool always has a night |
| Journal only the ids of the segments, and fail if one has gone | Never wrong, but an operator's drop would fail the night |
| Copy the catalog when a night is submitted | Every night pays, before it starts, for reading and writing all chunk lists, and every node reads the copy |
| Keep dropped segments in their table, marked as such | Every reader of a table must filter them, and a new schema or name has no place |
| **Copy a table when it first changes during a night** | Chosen. A night in which no table changes stores nothing, and reads one more version number |

The copy is made in the transaction that changes the table. That transaction also checks the version of the folder of nights, so a night that
is submitted at the same moment is either seen or comes after the change. The price is one copy of the table's chunk list for each unfinished night.
`Holdings` lists the saved chunks, which is all that collection, repair and drains need. The leader deletes a copy when no unfinished job refers to its night.

## Programs

A program must see its own writes, and so must the jobs that need it. Showing them the latest table once it is written would let a later drop
through. So each write is kept in the night's copy, under the job's name. An append or an overwrite of partitions is kept as the segments that it adds and removes, and anything else as the whole table.

Reading old rows and writing to the latest table can lose data, in three ways:

| | Rule |
|---|---|
| A program creates a table that it cannot see, over somebody else's | A program sees tables that its snapshot lacks |
| It overwrites a partition, but only the rows that it can see | The segments to rewrite are taken from the latest table, and from those that only the snapshot still has |
| It overwrites, drops or renames a table after a `load --append` that it cannot see | It is refused, in the transaction that would commit it |

The first version of the last rule lost rows in three ways, which a review found and `TableSnapshotsTest` and `SnapshotsTest` reproduce.

| Mistake | Now |
|---|---|
| The check ran before the new chunks were stored, so an append during that time was deleted | It is part of the commit. A notebook has no snapshot, so its commit compares the table with the one from before its query |
| It applied only to tables that the process had scanned. But one job can read a table, and the job that needs it overwrite it | It applies to every program. Blind overwrites pay for this: two programs that replace one table must `need` one another |
| An overwrite of one partition saved the whole latest table in the snapshot. Others' drops showed through, and their appends counted as seen | Only the removed ids and the added segments are saved |

Recording which tables each job has read would let blind overwrites through. We did not: rows also travel between jobs through files, which we cannot see.
A rename loses nothing itself, but it is refused too, since it usually begins a swap whose last step drops the old table.

## Two overwrites of a partition that is new

An overwrite of partitions names the segments that it removes, and its commit checked only that those were still there. Two overwrites of a new partition remove
nothing, so both were appends. `racing_writes.py` holds one write in its query while another commits. On the old code it also showed an overwrite that brought
a dropped table back, and two `CREATE TABLE ... AS` statements that both kept their rows.

| Option | |
|---|---|
| Refuse the commit if the table has gained any segment | Jobs that write different days side by side would fail |
| Store each segment's partition values | Older segments have none, and an overwrite's condition may name any column |
| **Scan the segments that the table has gained, as part of the commit** | Chosen (`AppendCondition`). It costs nothing unless writes overlap |

The same hook refuses to create a table that exists by then. Spark plans `saveAsTable` alike in its default mode and in append mode, so we cannot refuse the one without
failing jobs that append to a table on its first night, unless we learn the mode from the writer itself. `SaveAsTable` [does that](bugs/two-saves-of-a-new-table-both-add-rows.md).

## Running a night again

A name has one job and one output, and the later night expects the tables of its own time. So a planned job is compared with the later snapshot when
it commits, and starts again if that differs. A program cannot safely start again, so one that has started keeps its first night's tables.
That snapshot is kept until the programs that need it have ended, and limits what they may remove.

`reference` uses the snapshot while it exists. Once the night has ended and the rows are dropped, it says that the table was replaced.

## Found on the way

A stage knows its chunks' holders from when it was planned. The first version of the test killed and drained both holders of a chunk, one after the other, during
one stage. The chunk had been copied in time, but the job waited 90 s and failed, because a pool of one pod never planned a job again. It now does, if a
chunk with no live holder in the plan has one in the catalog. The 90 s remain.

## The rules for programs that write

- A program also sees what it has written itself. So do the jobs that need it, directly or through others. Other jobs of the night do not.
- A program's write applies to the latest table, so an append loses nobody's rows. What it sees changes by that write alone: overwriting one partition
  does not show it what others have appended or dropped.
- A program may remove only rows that were there at the submission, or that it or a job that it needs has written. An overwrite, `TRUNCATE`, `DROP` or `RENAME`
  that would take others fails, says so and changes nothing. That holds even if it never read the table, since a job that it needs may have.
  Let programs that rewrite the same table `need` one another.
- A write fails if its table has been dropped or renamed since the submission. An overwrite also fails if others have dropped rows that it would replace, since it could bring them back.
  So does emptying or dropping a table that has lost rows, or putting another table in its place.
- Overwriting a partition also fails if rows are added to it meanwhile, or if a segment that it shares with other partitions was dropped or rewritten by others since the submission.
- A program sees tables that were created after the submission. A notebook always sees the latest tables, and its overwrite fails only if rows are added or dropped while it runs.
- Running a night again is a new submission, with the tables as they are by then. A job that is still running starts again if its tables differ.
  A program that is still running keeps the tables that it began with, and the programs that need it may not remove rows that it does not see.
  It neither sees nor may remove what later runs of the jobs that it needs write. A job that has not started waits for those runs.
