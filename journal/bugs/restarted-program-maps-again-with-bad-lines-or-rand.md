# Open: A restarted program maps again after `rand()` or a sample without a seed

**How it shows.** A restartable script is killed after an aggregation over `rand()`. Its next try maps that step again. At first it did so after a malformed JSON line or a large accumulator too.

**Cause.** Each try draws new seeds, so the stage has other code and another name.

**State.** Two of its three parts are fixed. `OutsideFiles` names a stage that reads files outside the pool after their versions, and the driver reads long accumulator updates apart from the listing (`ReadUpdates`). `UnusedStagesTest.aRestartedProgramFindsTheMapsOfItsEarlierStepsButDrawsNewNumbers` shows both. They cost one request to the file system for each such file and stage.

For `rand()` we had each try draw the same seeds. That [gave wrong answers](restarted-program-draws-a-skipped-steps-numbers.md), also after two corrections, and was undone. No fix is possible that is safe for a program which skips its finished steps.

**For users.** Give `rand()` and samples a seed.

**For 0.5.0.** We looked again, and built nothing. A try that repeats Monday's step and one that goes on with Tuesday's make the same requests, but the first needs the old seed and the second a new one. Only a seed whose numbers have never left the pool could be drawn again. That would take a write to the journal before each action's result, and would not help a step that has finished.

**Test.** `known-bugs/run restarted-program-maps-again-with-bad-lines-or-rand` is expected to fail.
