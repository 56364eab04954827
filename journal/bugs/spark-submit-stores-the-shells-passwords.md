# `spark-submit` stored its shell's passwords

**Found by:** testing of suspected losses and wrong answers.

**How it showed.** After a client-mode job that read no variable, the values of `SSHPASS`, `DBPASS` and `DB_PW` were in the journal's files.

**Cause.** Every variable that did not look secret became a part of the job's record.

**Fix.** The record has only their names. The command hands the values to each try, under a key that exists only in the memory of the process that asks. [The decision](../shell-variables.md) has the other options.

**Test.** `TranslationTest.theJobHasNoValueOfItsShells`, `ShellVariablesTest`, and the tests of `SparkSubmitTest` that read a variable from a script and from a jar.

**Cost.** Three small writes to ZooKeeper for each try, and two waits of up to 50 ms each. A later try can wait a second. These are reasoned from the polling, and were not timed.
The lost output of a restartable client-mode job is no longer made again, since its code would run without its variables.
