# A cache that was partly read doubled and lost rows once one of its files had changed

**How it showed.** A program cached a frame of CSV files and called `show`. A line was then appended to one file. The next action left out a fifth of the rows, and gave others twice.

**Found by.** A tester of [the fix for the first rows](first-rows-need-every-partition.md), which had caused it.

**Cause.** The first partition came from the pool's copy of the files, and the others from Spark's own splits of the changed files. Those have their rows in other partitions.

**Fix.** All the stages of one cache read the version of the files that the first one read (`Shipper.OneVersionOfFiles`). So do the rounds of a DataFrame's `take` or `tail`. [`toLocalIterator` and an RDD's `take`](local-iterator-mixes-versions-of-a-file.md) were dealt with later.

**Test.** `files.py` in `StockProgramsTest`.

**Cost.** The rest of a partly read cache does not see a change to its files, where Spark's may.
