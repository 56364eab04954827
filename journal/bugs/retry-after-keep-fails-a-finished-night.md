# The scheduler's retry failed a night that `--keep` had finished

**Found by** testing of the operator's tools.

**How it showed.** A needed job changed, and `--keep billing` finished the night. The same command without `--keep` failed `billing` and the job that needs it, whose output could then not be fetched.

**Cause.** The kept program's record still named the outputs that it had run with.

**Fix.** Such a program waits until the jobs that it needs are complete, and then records their outputs as the ones that the user has accepted.
A first attempt recorded them in place of those that it had run with. `--forget-writes` could then no longer run it on the new ones.

**Test.** `RunIdTest.aNightThatWasFinishedWithKeepStaysFinished`. It was seen to fail without the fix.

**Cost.** The kept program counts as complete only when those jobs are.
