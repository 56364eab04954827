# A restarted program mapped again after `rand()`, a malformed JSON line or a large accumulator

**How it showed.** A restartable script was killed after four aggregations. Its next try reused only the plain one.

**Cause.** Each try drew new seeds. A stage that read files outside the pool had a random name. Accumulator updates of over 1 MB did not fit a listing's page.

**Fix.** `ProgramSeeds` and `run_script.py` draw Spark's seeds from one that a restart keeps. `OutsideFiles` names such a stage after its files' versions, and it is reused only after a fault.
The driver reads long updates apart from the listing, a window at a time. Loading files uses up as many expression ids as finding them loaded, since an aggregate's name has one in it.

`uuid()` and `randstr()` are left out on purpose, and a try after a recorded write gets new seeds. A program that skips its finished steps would otherwise give the next
step's rows the same identifiers. [The guarantees](../docs/guarantees.md#p5-a-restarted-job-reuses-finished-map-outputs) list what is still mapped again, and why.

**Test.** `UnusedStagesTest.aRestartedProgramFindsTheMapsOfItsEarlierStepsButDrawsNewIdentifiers`.

**Cost.** One request to the file system for each such file and stage. The protocol has a new request, `ReadUpdates`. A program that skips steps after writes that Carpool cannot see draws the same `rand()` values for the next step.
