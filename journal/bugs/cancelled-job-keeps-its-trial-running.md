# A cancelled job's trial maps went on running

**How it showed.** A streaming job with a stuck mapper was cancelled during its trial. The mappers ran on, and later jobs waited behind them.

**Cause.** `StageRun.cancel` stopped only the shuffle, which did not exist yet. Nothing had a handle on a sampling run.

**Fix.** A `SamplingRun` stops when its future completes. A cancelled stage fails at once, which stops its trial or its codebook's sample through `Sampling`, and starts no further one.

**Test.** `WrongBytesTest.cancellingAJobEndsTheMapsOfItsTrial`, and `LongTaskTest.aSamplingRunThatIsCancelledGivesUpItsCores`.

**Cost.** None.
