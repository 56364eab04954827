# `cancelJobGroup` did nothing

**How it showed.** A script's watchdog cancelled the group of a slow write. The write ran to its end and saved its files.

**Cause.** Actions run on the pool, so Spark's scheduler in the program never knew of them.

**Fix.** Each action, write and broadcast is a `RunningAction`, with its thread's group and tags. `CancellingScheduler` passes every way of cancelling jobs on to those, and the host [stops their stages](interrupted-notebook-query-holds-its-cores.md).
Listeners and the status tracker see each as a job with no stages. `carpool reference` honours a cancellation too.

**Test.** `ProgramWritesTest.aCancelledActionSavesNothingAndItsEarlierStagesStop`.

**Cost.** None. Two differences from Spark remain. An asynchronous action blocks, so it can be cancelled only by its group or tag. In a classic session `interruptTag` cancels its queries but does not return their ids.
