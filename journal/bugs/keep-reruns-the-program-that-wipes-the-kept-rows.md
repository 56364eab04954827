# `--keep` ran a restartable program again, which wiped the kept program's rows

**How it showed.** `reset` is restartable and overwrites a table, and `billing` needs it and appends. A retry refused `billing`, and advised `--keep billing`. That command ran `reset` again and exited with 0, and the appended rows were gone.

**Found by.** A tester of the fix for retried nights.

**Cause.** Only a record that was still complete kept `reset` from running again, and the refusal had made that of `billing` a failure. A restartable program that could not be kept itself ran again whatever needed it.

**Fix.** A refused program that `--keep` can bring back counts as complete. A restartable program runs again unasked only if every such program that needs it does too. Otherwise it is kept, or refused.

**Test.** The two `aRestartableProgram…` tests in `ResubmissionTest`.

**Cost.** A restartable program whose inputs have changed is now refused if a complete one that is not restartable needs it. `--forget-writes` runs both.
