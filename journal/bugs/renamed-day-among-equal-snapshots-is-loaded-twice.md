# A sync doubled a renamed day if the table had equal snapshots

**Found by** a review of the limits that the guide stated.

**How it showed.** Two days had equal files, and upstream renamed the second day's folder. `load --sync` exited with 0, and the table had six rows where the source had had four.

**Cause.** A lost file was not taken for a moved one if the table had its content for several dates.

**Fix.** [Any lost day is now asked about](../trusted-sources.md). Where a promise excuses the loss, the new file is still refused if it has the lost one's version: its inode or HDFS id, size and times, none of which a renamed folder changes.

**Limit.** Under a promise, a file that was itself moved or copied to the other day looks like a new snapshot.

**Test.** `TrustedSourceTest.aRenamedDayAmongEqualSnapshotsIsRefused`.
