# A submission took back the note of a client that went on to exit with 0

**How it showed.** A `run` had noted its night's success, and had yet to exit. Another command on that machine, with a program of the same name, took the note back. If that was another night, or submitted nothing, the first night's next run would pass for a retry and run no program.

**Found by.** A review of [the fix for a client that is killed as it exits](client-killed-as-it-exits-repeats-its-programs.md).

**Cause.** `PendingExit.takeBack` took every file in `pending-exits/` for that of a killed client.

**Fix.** The file's name ends with the pid and the start time of its command. A submission waits for that process to end, and takes the note back only if the file is still there. After 30 seconds it submits nothing, and names the process. A process on another machine or in another container cannot be seen, and still counts as killed.

**Test.** `PendingExitTest.aSubmissionWaitsToSeeHowAClientThatIsStillAliveEnds`.

**Cost.** None, but for that wait.
