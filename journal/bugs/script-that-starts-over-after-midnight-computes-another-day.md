# A script that started over after midnight computed another day

**Found by** reading the code, for [the fix of such a script's clock](script-that-starts-over-turns-its-clock-back.md).

**How it showed.** A restartable script wrote `current_date()` before midnight, and failed after it. Its retry started from the first statement, wrote the next date, and exited with 0.

**Cause.** A script that starts over has the time at which it had ended, so that its own stamps are not in its future. Within the first attempt it reads the real clock.

**Fix.** If it starts over on a later date than its run began on, `RunDate` refuses each statement that computes with the clock. Its progress records the run's beginning, so the next retry, which resumes it, is refused too.
A script that had written nothing has no stamps, and starts over at the time at which it began.

**Not chosen.** The last moment of the first date would put the later stamps in the script's future. It would also give the wrong date to the statements that first ran after midnight.

**Tests.** `ScriptResumeTest.aRetryThatStartsOverAfterMidnightComputesNoOtherDayHoweverOftenItIsResumed`, `ScriptResumeTest.onlyAFirstTryOrAResumedOneMayComputeALaterDayThanItsRunBeganOn` and `ScriptRetryTest.ifItHadWrittenNothingItStartsOverAtTheTimeAtWhichItBegan`. They were seen to fail without the fix.

**Cost.** Such a script stops at that statement until someone puts in the date, even if the statement first ran after midnight. The statements before it have run again by then.

**Limit.** The refusal misses [the same few uses](script-after-a-retried-program-has-a-later-time.md) as after a program.
