# A job fails once if the pool's copy of its files has lost a chunk

**Found by** testing of the clients and connectors.

**State.** Open. It is what is left of [a bug that failed every later job too](lost-chunk-of-a-cache-fails-every-later-job.md), and has [a script](../../known-bugs/job-that-meets-a-lost-chunk-of-a-copy-fails/README.md).

**What could be tried.** The driver could start a script or a restartable program again once it has dropped the copy. Any other program would have to plan its action again.
