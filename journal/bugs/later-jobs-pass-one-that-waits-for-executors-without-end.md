# A job waited for executors as long as later jobs kept another set busy

**How it showed.** A flow of short jobs shared a set of executors, and each began before the last had ended. A job that needed another set ran no task until the flow stopped.

**Found by.** Testing of the driver's handling of many programs and of retries.

**Cause.** `ExecutorSets` served every new demand for a set that was admitted, and dismissed a set only after 10 s without any.

**Fix.** Once a set has waited for a minute, new stages for the admitted sets of libraries wait too. Those sets then fall idle and make room, and the stages queue behind the set that waited. Such executors keep no state, so no answer depends on that. A job that has a stage in the set may add more, because that stage may need lost rows to be made again.

**Rejected.** Closing a set only to jobs that have not yet used it. One job of four hours would then hold up both the set that waits and every newcomer.

**Tests.** `ExecutorSetsTest.jobsThatKeepASetOfLibrariesBusyTakeTurnsWithOneThatWaits`, which was seen to fail without the fix, and `aJobWhoseStageIsRunningGetsExecutorsForItsLostInputsWhileAnotherSetWaits`.

**Cost.** While a set waits, jobs with libraries wait for the stages that are running to end, and then for the other set's turn. Each change of turn leaves the room idle for 10 s, and starts executors anew.
