# A program that moved to another node failed its neighbours

**How it showed.** A `--restartable` program exited with 75, or was killed for lack of memory. Every other program of its pod then failed with "its driver or its node was lost", some half way through their writes. No node had failed.

**Found by.** The audit.

**Cause.** Programs are children of the driver, so a program moved by ending the driver at once. That had cost only time while all programs were started again.

**Fix.** `ProgramPlaces` remembers that the program does not fit this node. If it is posted here again, it waits until no other program and no notebook's earlier query is running, and only then does the driver give up its seat.

**What was tried or rejected.** Holding back new programs meanwhile, as a drain does, would let one job stop the others.

**Test.** `MovingProgramTest`.

**Cost.** A program that moves waits for a moment when its pod runs no other. Idle notebooks still get new sessions when the driver moves.
