# An RDD's save through LazyOutputFormat had none of the guarantees for files

**How it showed.** The job listed it as a write to an unknown sink. Its tasks wrote straight into the target, so it took no lock, was not undone after a kill, and was not refused on a disk that the machines do not share.

**Found by.** A developer, while checking programs' writes.

**Cause.** `RddSaves` knew a save of files by its format's class, and this one only wraps a `FileOutputFormat`.

**Fix.** It looks at the wrapped format.

**Test.** `ProgramWritesTest.aFailedProgramListsWritesOfEveryKindAndTheReferenceRepeatsNone`.

**Cost.** None. A format of your own that writes files without extending `FileOutputFormat` still counts as another sink.
