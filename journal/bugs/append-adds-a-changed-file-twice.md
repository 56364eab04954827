# An append added a file's rows again after it had grown or been touched

**How it showed.** A file was restored with a new time, and another had gained a line. The nightly append added all the rows of both again.

**Cause.** One hash held the name, the size and the time, so a changed file looked like a new one.

**Fix.** A known path with a known digest is passed over, and its new time is noted. Other content at a known path of the same root is refused, with the segment to drop. The commit
checks this again, for two loads that overlap. A file of an earlier release has no digest, so the append is refused if its time has changed.

**Tests.** `LoadedFilesTest.aChangedFileIsRefusedAndATouchedOrCopiedOneIsPassedOver` and `LoadHistoryTest.ofTwoLoadsOfTwoVersionsOfOneFileOnlyTheFirstIsAppended`.

**Cost.** An exporter that writes new rows under a name that it has used before in the same folder must now choose new names.
