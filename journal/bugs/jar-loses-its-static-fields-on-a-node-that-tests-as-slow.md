# A jar lost its static fields on a node that tested as slow

**Found by** testing of suspected losses and wrong answers.

**How it showed.** A slow node's lease was not renewed, its watchdog killed the jar's executor, and a later task there read 0.

**Cause.** Nothing asked whether an executor that had ended held state.

**Fix.** [The check of static fields](../static-fields.md) fails the program, or starts it again if it is restartable.

**Test.** `ExecutorSetsTest#aJarGoesOnWithoutAnExecutorOnlyIfThatHeldNoStateOrItsNodeWentDown`, and `ForeachTest#aJarGoesOnInANewExecutorOnlyIfItKeptNothingInTheOld`.

**Cost.** See the decision.
