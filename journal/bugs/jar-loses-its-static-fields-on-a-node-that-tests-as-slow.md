# A jar lost its static fields on a node that tested as slow

**Found by** testing of suspected losses and wrong answers.

**How it showed.** A slow node's lease was not renewed, its watchdog killed the jar's executor, and a later task there read 0.

**Cause.** Nothing asked whether an executor that had ended held state.

**Fix.** A node that is slow but answers keeps its lease, and its running tasks that may have side effects. If the executor ends all the same, [the check of static fields](../static-fields.md) fails the program, or starts it again if it is restartable.

**Test.** `RerunsTest#aTaskWithSideEffectsStaysOnANodeThatIsOnlySlow`, `ExecutorSetsTest#aJarGoesOnWithoutAnExecutorOnlyIfThatHeldNoStateOrItsNodeWentDown`, and `ForeachTest#aJarGoesOnInANewExecutorOnlyIfItKeptNothingInTheOld`.

**Cost.** Such a task's result waits for the slow port. See the decision too.
