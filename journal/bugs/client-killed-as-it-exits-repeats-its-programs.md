# Fixed: A client that is killed as it exits has its programs repeated by the retry

**How it shows.** `run` is killed after it has noted its night's success, and before it has exited with 0. A retry from another machine is taken for a new night, and appends again.

**Found by.** A tester of the core, as a sibling of [a lost reply to that note](status-3-after-success-repeats-appends.md).

**Cause.** A process's exit and the journal cannot change in one step. The client still has to close its connections after the note, which took up to half a second on a busy machine.

**Fix, for a retry that uses the same pool folder.** Before the note, the client writes what the note will change to a file in `pending-exits/` (`PendingExit`). Its outermost process deletes that file and halts the JVM, with nothing in between. A submission that finds the file takes the note back, and is a retry.

**What is left, and why.** A retry with another copy of the pool's folder does not see the file. One with the same folder is still mistaken if the kill comes between the deletion and the end of the JVM's halt, which took 43 ms on a busy machine. [At first it took much longer](client-lives-on-after-it-has-removed-its-pending-exit.md).

Only the parent of a process learns whether it exited or was killed. Whatever the client's last step is, a kill just after it leaves the same traces as an exit, and the next command is the same for a retry and for a new night. So one of the two must be misjudged. Sending the note after the exit, from another process or with the next submission, would only choose the other error: a container that ends with its command would never send it, and the next night would pass for a retry and lose its writes.

**For users.** Retry on the same machine, or give the clients one shared pool folder. Otherwise, if `run` was killed after it had printed that every job is complete, don't give the command again.

**Test.** `PendingExitTest` and `ResubmissionTest.aNoteOfSuccessCanBeTakenBack…`. `known-bugs/run client-killed-as-it-exits-repeats-its-programs` shows what is left, is expected to fail, and depends on timing.

**Cost.** One small file and one more read of the journal for a night with programs.

**Outcome.** The above describes release 0.3.0. [Run ids](../run-ids.md) have since replaced its guess at what is a retry, and the script is gone.
