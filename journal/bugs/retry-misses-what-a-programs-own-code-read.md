# A retry of a night kept a program although a file that its own code read had changed

**How it showed.** A program read a rate with Python's `open()`, and another job of its night failed. Someone corrected the file and ran the night again. It exited with 0, and the program's output had the old rate. The same went for pandas, a database client of its own, a task's reads and a jar's. A retry also missed two changes that others made while the program ran: removing one of its input files, and adding a file to a folder that it both read and saved to.

**Cause.** `InputRecorder` saw only the paths that Spark lists. It could not tell a file that the program removed or saved from one that others did.

**Fix.** A retry keeps a program only if it can show that its inputs are unchanged.

- `carpool_reads.py` uses Python's audit hooks to log each file that the script opens, lists or asks about, with its version at that moment. The client that retries compares them (`LocalPaths`). The source of an `addFile` is compared too.
- Whatever could read unseen makes the program incomparable: a socket, a subprocess, a native module other than a few that open no files, a call of Java from the script, any jar, `TRANSFORM` and `reflect()`. So does any read by a Python task outside the job's files. The task reports that through an accumulator, which is kept with its map output.
- A file that has gone is excused only if the program removed or replaced it. A new file is excused only if the program's own commit or code named it.
- An incomparable program is refused, and `run --keep PROGRAM` finishes the night with what it did. The refusal leaves its output in the job's record for that. This also gives a safe way on to a program that read JDBC and appended.

**A sibling.** When a failed program's error asked for `--forget-writes` or `--restartable`, that option also repeated each complete program of the night that could not be kept, appends and all. Such a program now stays refused until the failed one is complete, or it is submitted without that one.

**Test.** `StockProgramsTest.aRetryOfANightKeepsOnlyTheProgramsWhoseInputsAreUnchanged` and `eachWayInWhichAScriptReadsIsNoticed`; `InputRecorderTest`; and in `ResubmissionTest`, `aRefusedProgramIsKeptOnRequestWithItsOutputAndItsWrites`, `theOutputOfOtherCodeOrArgumentsIsNeverKept` and `theOptionThatAFailedProgramAsksForDoesNotRepeatOneThatCannotBeKept`.

**Options that we rejected.** Running a program again unasked if it made no recorded write would repeat the writes that we cannot see. Watching a jar's reads would need to tell them from Spark's own, by the stack, and would still miss native code.

**Limits.** Installed libraries, the environment, the clock, `/proc` and `/sys` do not count as input. Others' changes to a file that the program goes on changing itself are taken for its own.

**Cost.** A plain retry now refuses every complete jar, and each script that is incomparable, until someone gives `--keep` or `--forget-writes`. So it does if the script read a file that the retrying machine does not share. Python calls a hook for each audit event, in workers too. A commit lists its new files once more. The job's record has a new field.
