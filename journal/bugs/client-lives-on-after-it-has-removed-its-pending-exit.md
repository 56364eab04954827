# A client lived on for a third of a second after it had removed its pending exit

**How it showed.** `run` was killed 0.15 s after it had deleted its file in `pending-exits/`. It had not yet exited, and its retry on the same machine appended the rows again.

**Found by.** A tester of the fixes for retried nights.

**Cause.** Before it halts, HotSpot waits up to 300 ms for threads that are in native code. The client's I/O threads were still in `epoll_wait`.

**Fix.** The client ends those threads before it deletes the file. On a busy machine it then lived for 43 ms more. [That moment remains](client-killed-as-it-exits-repeats-its-programs.md).

**Test.** `PendingExitTest.noThreadIsLeftInEpollForTheHaltToWaitFor`.

**Cost.** None.
