# A sink lost its files if a relative path or an option of its own named their folder

**Found by** reading the limits that earlier fixes had recorded.

**How it showed.** A Python data source saved with `.option("folder", path)` to a disk that the machines did not share, and the job exited with 0. With `.save("relative")` the files went to the tasks' working folders, even on one machine.

**Cause.** [The check of a sink's path](iceberg-rows-stay-on-one-machines-disk.md) covered only an absolute `path`. It cannot refuse any other value beforehand, because `orders` may as well name a table or a topic.

**Fix.** The tasks are given every option that could be a relative path, or a local one that is not shared. A task fails if files appear or change there while it runs (`StrandedFiles`). Its retries on that executor fail too, since a sink may pass over the files that exist.

**Test.** `UnsharedSinksTest`, with the cases `option` and `relative`. Both were seen to fail without the fix.

**Cost.** Each task of a sink looks twice for each such option, and lists the folder if there is one. This was not timed. A write fails if something else changes an unshared folder that one of its options names. A refused write leaves the files that its tasks have made.

**Limits.** Carpool cannot see a folder that the sink's code chooses or puts together, any more than in a `foreach`. It does not watch options whose names speak of temporary files, caches or logs. Streaming sinks need no check, because streaming queries are refused.
