# A retry of a night that an upgrade had interrupted repeated its complete programs

**How it showed.** A program of an earlier release had appended to a table and completed when the pool was stopped for the upgrade. The same `run` then started it again, and the table had every row twice.

**Found by.** A tester of the operator's tools.

**Cause.** That release recorded no origin for a program, and a record without one means that its night has succeeded.

**Fix.** Before a driver takes over or a night is submitted, the journal gives an origin with unknown inputs to each such program whose night is incomplete. A retry refuses it, and offers `--keep` and `--forget-writes`.

**Test.** `anEarlierReleasesCompleteProgramIsRepeatedOnlyIfItsNightHadSucceeded` in `ResubmissionTest`.

**Cost.** One more reading of the jobs for each submission. If the last night before an upgrade had failed, its complete programs are refused until their user chooses.
