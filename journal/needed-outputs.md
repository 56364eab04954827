# Coding a job that reads another's output

## The problem

An output has no layout, so the first shuffle of a job that `needs` it ran at r=1. After a job that cleans the log, that is every large
shuffle of the night.

## The options

Each part is already on two nodes, for P2. Those are the batches of a complete code at r=2, except that some pairs hold nothing. Or the output
could be stored again as a table at r=4, for one multicast of it.

Megabytes by the kernel's meter, on 2, 10, 3 nodes at 400 Mbit/s, with the night's data at 10M rows. The outputs are `23_dedupe_scans` (241 MB
of Parquet) and a streaming sort of `raw_scans`. Each reader ran once, alone, and wrote next to nothing. For the table we used `get`, which is not
counted, and `load`.

| Reader | Where it lies, r=1 | **Where it lies, r=2** | As a table, r=4 |
|---|---|---|---|
| SQL of SQL, all columns | 278.8 | 138.8 | 72.8 |
| A streaming job of SQL, three columns | 95.7 | 48.8 | 26.2 |
| A program of SQL, five columns | 86.1 | 45.7 | 24.5 |
| SQL of a streaming job | 36.4 | 19.0 | 11.3 |
| Storing the two tables | | | 217.3 + 32.9 |
| All | 497.0 | **252.3** | 384.9 |

With readers that shuffle B in all, and an output of size S, that is about B/2 against S + B/4. So the table wins when B is over 4 S: here from the fourth
reader of every column of the first output, and the fifth of the second. Had it stood in for the second copies (79 MB), it would still have lost.
Nor could `auto` choose it as it chooses r: a table has other chunks than the output has parts, and chunks shape a reader's bytes. So we built
only the first. Who has that many readers can save a table from a program ([nights.md](../docs/nights.md#dependencies)).

## Which pairs

We expected the copies to code as they were. But twins were dealt in turn like owners, so the same few pairs came round again and again. A group of three
gains only if two of its pairs hold something. Computed gain over r=1, for equal parts and even keys:

| Pod | Parts | Twins by load | By load, then unused pairs | **By pairs** |
|---|---|---|---|---|
| 1, 5, 2 | 19 | 1.28 | 2.05 | 2.18 |
| 2, 10, 3 | 34 | 1.22 | 1.46 | 2.00 |
| | 544 | 1.15 | 2.18 | 2.18 |
| 4, 20, 6 | 68 | 1.06 | 1.19 | 1.42 |
| | 1,088 | 1.06 | 2.08 | 2.08 |

*By pairs* (`OutputHolders`) takes the partner that shares least with the owner, for its capacity. While parts are few, that pairs everyone with the large
nodes, which then take up to 2.5 times their share of second copies. So it is used only for an output that a job of the night needs.

`auto` and `explain` price r=2 by the pairs that really hold the parts, not by the closed form. For the first reader above, `explain` said 134.0 MB,
the computed load was 134.3 and the measured 136.0; the closed form is 122.9. `auto` chose r=2 for all four.

## Pods

Only copies in the reader's pod can be mapped there, so the leader posts a reader to the pod that wrote its input, if that pod has its other
tables. Elsewhere it borrows the parts and is uncoded, as it is where the second copies went to another pod's host. Its report says so.

## Reading a needed output

A streaming job's output is a table of one column, `value`. A needed job hides a loaded table of the same name. A program that writes no output,
or several, gives no table, so `needs` then only waits for it: that is how to read a table that it saves. A program's output never hides a table that the program wrote to.
To read only the rows that the program `ledger` has just written to the table `ledger`, give them another name: `needs = { fresh = "ledger" }`.

An output is read where it lies. Both of its copies are mapped, so a job that shuffles it is coded at r=2, even with a higher `--coding`, and
sends about half. If its readers together shuffle over four times its size, a table at r=4 costs less:
save one from a program, and let them need that program.
