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
through. So each write is kept in the night's copy, under the job's name. An append is kept as its own segments alone, and anything else as the whole table.

Reading old rows and writing to the latest table can lose data, in three ways:

| | Rule |
|---|---|
| A program creates a table that it cannot see, over somebody else's | A program sees tables that its snapshot lacks |
| It overwrites a partition, but only the rows that it can see | The segments to rewrite are taken from the latest table |
| It reads a table and overwrites it, after a `load --append` that it cannot see | It is refused. Before, the same loss needed the append to fall between the read and the write |

## Running a night again

A name has one job and one output, and the later night expects the tables of its own time. So a planned job is compared with the later snapshot when
it commits, and starts again if that differs. A program cannot safely start again, so one that has started keeps its first night's tables.

`reference` uses the snapshot while it exists. Once the night has ended and the rows are dropped, it says that the table was replaced.

## Found on the way

A stage knows its chunks' holders from when it was planned. The first version of the test killed and drained both holders of a chunk, one after the other, during
one stage. The chunk had been copied in time, but the job waited 90 s and failed, because a pool of one pod never planned a job again. It now does, if a
chunk with no live holder in the plan has one in the catalog. The 90 s remain.
