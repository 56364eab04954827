# A command that differed in an inherited variable was taken for a retry

**How it showed.** `DS=1 spark-submit ...` and then `DS=2 spark-submit ...`, under one run id. The second printed the first's output, ran nothing and exited with 0.

**Cause.** Inherited variables were no part of a program's identity, because a scheduler's tries differ in some of them.

| Option | Why not |
|---|---|
| Compare all | Every retry by Airflow would be refused, for its try number |
| Take a difference for new work | A retry with one unknown variable would repeat its writes |
| Compare those that the program has read | Libraries and subprocesses copy the whole environment, and a JVM's reads cannot be seen without a patch |
| **Compare all but those that are known to belong to a try** | A scheduler that we do not know has its retries refused until its variables are listed |

The inherited variables now join the digest that given ones already left among the job's settings, so the pool's rules for a changed program apply, also when another run has had the job's name since.
The refusal names the variables, and `spark.carpool.attemptVariables` adds to the list. A wrong guess should refuse and not skip, so `PID` and `MAX_TEMP` are compared, and `WORKER_PID` and `JOB_TMP_DIR` are not.
Airflow's dates and ids had been left out with its try number, and now count. The digest no longer costs a job the process that is started in advance.
