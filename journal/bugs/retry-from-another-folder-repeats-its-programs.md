# A retry from another working folder repeated a night's complete programs

**How it showed.** A program appended ten rows, and its client was killed or exited with 4. The same command, given in another working folder, ran it again and exited with 0. Airflow's `BashOperator` starts every try in a new folder.

**Found by.** A tester of the operator's tools.

**Cause.** A program's job holds its working folder and the path of its interpreter, so it counted as edited. An edited program was new work if Carpool had seen no write of it, or if all the jobs of its night were complete, even if no client had reported success.

**Fix.** In a submission that may be a retry, `Resubmission.judge` refuses a program that differs only in those two, and an edited one that has written. `--keep` accepts the former. It is not kept unasked, because a relative path may name other files there. If it is still running and is not restartable, nothing is submitted.

**Test.** `ResubmissionTest.aRetryFromAnotherFolder…`, `aChainThatIsRetriedFromAnotherFolder…` and `anEditedProgramDoesNotRepeatTheWrites…`.

**Cost.** Such a retry needs `--keep` or `--forget-writes`. So does a program that has written and is edited after its client was interrupted.
