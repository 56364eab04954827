# A job that crashed executors failed a sound job that could not be kept apart from it

**How it shows.** A jar's function ends its executor with no shutdown hook: native code crashes, or it calls `Runtime.halt`. A sound job with a long task in that executor fails with "failed 16 times … ExecutorLostFailure".

**Cause.** Nothing tells the driver which task ended the executor, so each of them loses one of its 16 tries.

**Fix.** `CrashIsolation` keeps such stages apart. Once an input has lost three executors, and its stage has lost one together with another stage, the stage's tasks are retried on nodes that run no other stage.
That confines the guilty stage and protects the sound one, without knowing which is which. Losses to another task's `System.exit` count too, since a job that kept calling it kept a long task from ever finishing.
A stage gives its nodes back when those inputs finish, and changes a node after four crashes there. One node always stays open to all, and a stage takes a second only while over half stay open.
A task that has waited 60 s for an open node, or has failed four times for other reasons, may run on any. `CrashTest` shows all this in the simulation.

Where the nodes share an executor, or no node can be spared, they are kept apart in time (`ExclusiveTurns`). A stage asks for a turn when a crash leaves one of its inputs with half of its tries.
No other stage starts a task until those inputs have finished, or the stage has failed. A turn ends after 30 minutes, or after a minute in which none of those inputs ran, since it may be waiting for a stage that it holds up.

Excusing every shared loss was rejected, since it only gives the guilty stage longer. So was excusing the older of two stages.

**Cost.** While a node is isolated, other stages lose their replicas there and fetch rows again, and the isolated stage's retries have under half of the pod, or one node. During a turn all other work waits.

**Limits.** A task that needs over 30 minutes loses a try after each turn, if the other job is still being started again. A task that must not be repeated fails at the first crash, as at any loss.

**Test.** `CrashTest`: `aSoundStageThatNoNodeCanShieldGetsATurnAlone`, `moreSoundStagesThanNodesOutliveAJobThatCrashes` and `aTurnWhoseTaskNeverEndsHoldsOthersUpForHalfAnHour`.
