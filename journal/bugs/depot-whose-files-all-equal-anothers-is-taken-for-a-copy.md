# A depot whose files all equalled another's was taken for a copy

**Found by** a review of [the fix for a single equal file](append-passes-over-a-depots-equal-file.md).

**How it showed.** Oslo's and Rome's first deliveries were both `day=1/vans.csv`, with the same content. Rome's append or sync said that there was nothing to do, and its row was missing. That also happened if Oslo's folder had been cleared away.

**Cause.** A folder counted as a copy if it had all of another's files, and as its new place if the other was gone. A sync passed over any equal file.

**Fix.** Nothing tells a copy from an equal delivery, so both commands now ask (`MissingFiles.doubtAboutCopies`). They pass over a file unasked only if it has left its old place and is the very same file: a renamed folder keeps its files' inodes and change times, and their ids in HDFS.
`--sync --delete` does not ask, since it makes the table hold only what its path has.

**Test.** `SafeAppendTest.aDepotWhoseFilesAllEqualAnothersIsNotTakenForACopy`, which was seen to fail without the fix. `LoadedFilesTest.inRandomSequencesEachFileIsAppendedOnce` and `tools/load-sequences` demand each such refusal, and allow no other.

**Cost.** A source that was copied to another path, or moved to another file system, needs `--confirm-new` once.
