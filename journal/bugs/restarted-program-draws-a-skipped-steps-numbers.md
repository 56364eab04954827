# A restarted program that skipped a step drew that step's random numbers again

**How it showed.** A `--restartable` script saved Monday's `rand()` tokens with `open()`, and was killed. Its next try went on with Tuesday, whose tokens were the same as Monday's. No release had this bug.

**Cause.** [A fix for P5](restarted-program-maps-again-with-bad-lines-or-rand.md) had each try of a program draw the same seeds.

**Fix.** That part of the fix is undone, because a right answer outranks reuse. An SQL job skips no steps, and still draws the same seeds in each try.

**What was tried or rejected.** Drawing new seeds after a recorded write, and for each submission, left this case. Tuesday's step makes exactly the requests that a repeat of Monday's would, so nothing tells the two apart.

**Test.** `UnusedStagesTest.aTryThatSkipsAStepByItsOwnNotesDrawsOtherNumbersForTheNext`.

**Cost.** A restarted program maps its stages with unseeded `rand()` or samples again.
