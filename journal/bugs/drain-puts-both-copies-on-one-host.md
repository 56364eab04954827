# A drain put both copies of a file on one host

**How it showed.** When the other hosts' disks were full, `carpool drain` moved copies beside the ones that stayed, and reported success. The loss of that host then lost them.

**Cause.** The planners only preferred another failure domain. Nodes that refused or were down dropped out of their candidates, and `Mover` counted copies without looking where they were.

**Fix.** `Mover` refuses any move that makes a file less safe (`Placement.isLessSafe`). It judges that twice: by the file's list of holders, and just before it records the move, by the
copies that the holders confirm. Where a layout would put a chunk in one failure domain, `Resettlement` first gives it a further copy in another. If no node can take one, the drain stops
with its usual message. A shipped file stays in two pods in the same way.

**Tests.** `ResettlementTest.aDrainStopsRatherThanPutAllCopiesInOneFailureDomain` and `aMoveDoesNotCountOnAHolderThatIsDown`.

**Cost.** A drain or an `add` that used to finish while other hosts or racks were full or down may now stop, and must be run again. Each batch of moves takes one more round of calls.
