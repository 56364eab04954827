# A script that started over had a time before its own earlier stamps

**Found by** the testing of [the fix of a script's clock](retried-script-sees-a-later-time-of-day.md), which caused it. No release had it.

**How it showed.** A restartable script missed its first attempt's rows with `valid_from <= now()`. After `--forget-writes`, a correction got an older stamp than the row that it corrected.

**Cause.** The clock stood at the first attempt's start.

**Fix.** In a retry it stands where the script ended in that attempt, and a few milliseconds later in each further retry (`RetriedScript`). Within the first attempt, a script that starts over reads the real clock.

**Test.** `ScriptRetryTest.eachTimeThatItStartsOverItsClockIsAfterItsEarlierStamps`.

**Cost.** If the first attempt itself ran past midnight, a script that starts over has the later date, and [may not compute with it](script-that-starts-over-after-midnight-computes-another-day.md).
