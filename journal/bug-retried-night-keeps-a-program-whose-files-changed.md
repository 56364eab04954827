# Open: A retry of a night keeps a complete program although the files that it read have changed

**How it shows.** A night has a program that sums a CSV file, and a query whose table has not arrived. The program completes and the query fails. Someone corrects the file and loads the table, and runs the same command within 20 hours. It exits with 0, and the program's result is still that of the old file. `run` only notes that the program was not run again. The same goes for a database, and for a schedule that runs a program with the same arguments several times a day, after a run that failed or was late.

**Cause.** `Resubmission.judge` (pool/src/main/java/carpool/pool/jobs/Resubmission.java) takes the submission for a retry unless `SinceCompletion` finds a change, and that compares only the pool's tables. The journal does not know which paths a program read, and the client may not be able to reach them.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** A retry of a night within 20 hours keeps a complete program although files or databases that it read have changed. Give `--again`, or pass the input's date as an argument.

**Test.** `known-bugs/run retried-night-keeps-a-program-whose-files-changed` is expected to fail. [Its folder](../known-bugs/retried-night-keeps-a-program-whose-files-changed/README.md) has the full description.
