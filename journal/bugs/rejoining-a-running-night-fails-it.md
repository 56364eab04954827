# Giving the same command while a night ran well failed that night

**How it showed.** A night's client was killed, and the same command was given to wait for the night again. A complete program that had started a process turned to failed, and so did the running jobs that needed it. Left alone, the night would have completed.

**Found by.** A tester of [the fix for a program's own reads](retry-misses-what-a-programs-own-code-read.md), which had caused it.

**Cause.** The submission was judged as a retry. It refused the program, whose inputs could not be compared, by storing it as failed.

**Fix.** While a night is under way and none of its jobs has failed or is edited, a submission only joins it. It keeps a complete program unless an input is known to have changed. Where a program must be refused and an unfinished job needs it, the whole submission is refused and nothing changes.

**Test.** `ResubmissionTest.theSameCommandJoinsANightThatIsRunningWellAndNeverFailsWhatARunningJobNeeds`.

**Cost.** Someone who corrects a database while the night is still running, and gives the same command, gets that night's result, as with a program that is still running. `run` says that the program was not run again.
