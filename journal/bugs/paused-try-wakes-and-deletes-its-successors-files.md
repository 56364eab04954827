# A try that woke from a pause deleted its successor's files

**How it showed.** A script was paused just before `shutil.rmtree`. A second try saved its files and completed. The first woke, deleted them, and was then stopped.

**Cause.** The pool started a successor without knowing that the first try had ended, and only the JVM checked its lease.

**Fix.** A program that is not restartable gets no successor from the pool. For the others, and for a rerun by hand, `TryLease` writes the time of each renewal to a file. An audit hook in the script's Python holds back every change to a file, new process and new connection while that time is over 10 s old.

**Test.** `ProgramWritesTest.aTryThatWakesFromAPauseLeavesItsSuccessorsFilesAlone`, whose first try now has a thread that deletes the output when it wakes.

**Cost.** Each such call reads two small files, and waits during a long outage of ZooKeeper. A dead node never confirms that its processes have ended, so [some writes of a replaced try](paused-task-writes-after-it-wakes.md) still cannot be stopped.
