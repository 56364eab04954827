# A restarted program mapped again after `rand()`, a malformed JSON line or a large accumulator

**How it showed.** A restartable script was killed after four aggregations. Its next try reused only the plain one.

**Cause.** Each try drew new seeds. A stage that read files outside the pool had a random name. Accumulator updates of over 1 MB did not fit a listing's page.

**Fix.** `ProgramSeeds` and `run_script.py` draw Spark's seeds from one that a restart keeps. `OutsideFiles` names such a stage after its files' versions, and it is reused only after a fault.
The driver reads long updates apart from the listing, a window at a time. Loading files uses up as many expression ids as finding them loaded, since an aggregate's name has one in it.

`uuid()` and `randstr()` are left out on purpose, and a try after a recorded write gets new seeds. A program that skips its finished steps would otherwise give the next
step's rows the same identifiers. [The guarantees](../docs/guarantees.md#p5-a-restarted-job-reuses-finished-map-outputs) list what is still mapped again, and why.

**The first fix gave wrong answers in three ways.**

- It chose the seed before the try had read the earlier writes, so a try after a write drew the saved numbers again. The try now begins first.
- A later submission had the same seeds, also after `--forget-writes` or on the next night. `ProgramState.seedSalt` now holds for one submission.
- It replaced the seed of `TABLESAMPLE ... REPEATABLE (7)` if a variable or a parameter stood before it, since Spark's places in the text then shift. A text with a variable or with `REPEATABLE` is now left alone.

**Tests.** `UnusedStagesTest.aRestartedProgramFindsTheMapsOfItsEarlierStepsButDrawsNewIdentifiers` and `aTryThatSkipsAStepWhichIsWrittenDrawsOtherNumbersForTheNext`, `ProgramSeedsTest`,
and `ResubmissionTest.onlyTheTriesOfOneSubmissionShareSeedsAndOnlyUntilOneHasWritten`.

**Cost.** One request to the file system for each such file and stage. The protocol has a new request, `ReadUpdates`. A program that skips steps after writes that Carpool cannot see draws the same `rand()` values for the next step.
