# A save to HDFS with `dfs.replication=1` failed after minutes

**Found by** testing of what the code assumes about outside systems.

**How it showed.** A program that had used HDFS before saved with that option. Each attempt waited a minute for a second replica, and the save failed.

**Cause.** Hadoop keeps a file system with the settings of its first use. The probe in the program's process got the default number of replicas, so the save was listed. The executors got the write's own number.

**Fix.** `PathSaves` takes the number from the write's settings, and gives it to the probe and to the tasks. With one replica, the pool keeps its own copies and no task waits. An overwrite is not listed if the folder above its target is erasure-coded, since its files are prepared there. That last case has no test.

**Test.** `DirectSavesTest.hdfsIsTrustedOnlyWithTwoReplicas`.

**Cost.** An overwrite asks the name node two more questions.
