# Cached files were read again after a setting changed

**How it showed.** A cached CSV frame gave the rows of a newer file once the script had set `spark.sql.shuffle.partitions`.

**Cause.** A frame that only computed from its source was not kept, but planned again for each reader.

**Fix.** Only a frame that picks columns of one of the pool's tables, by plain comparisons, is read again. Any other is kept.

**Test.** `StockProgramsTest`, with `caches.py`.

**Cost.** Cached frames of files, or with computed columns, take room on the disks, and the shuffles that read them are not coded.
