# `restart` killed a script that ran away from the driver

**Found by.** Testing of the whole pool under faults.

**How it showed.** Four programs filled the driver's machine, so an SQL script ran on another. `carpool restart` ended that node at once, and the script failed with one of its two inserts made.

**Cause.** `RollingRestart` waited for programs only on a node with a driver. On other nodes it waited only for tasks.

**Fix.** The driver tells which nodes have given a program a slot, and `restart` waits for those without a limit, as it does on the driver's node.
A program that has just taken a slot looks again whether its node is cordoned, so that neither side can miss the other.

**Test.** `ProgramOnAnotherMachineTest.aRestartOfThatMachineWaitsForItsProgram`. It was seen to fail without the fix.

**Cost.** A restart can take as long as the longest program. The driver's status has a new field.
