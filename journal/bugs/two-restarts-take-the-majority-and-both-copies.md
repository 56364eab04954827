# Two `restart` commands at once stopped two of three keepers

**Found by.** Testing of the operator's tools.

**How it showed.** Two commands each restarted one node of three. Both nodes were stopped together, and `get` gave nothing until they were back.

**Cause.** Each command counted the nodes that served at that moment, and nothing kept them apart.

**Fix.** A command holds one claim for the whole pool, from its first check until its node works again. The others wait for it.

**Limits.** The claim lapses while its command is cut off from ZooKeeper. [A lasting record](restart-forgets-a-command-that-lost-its-session.md) covers that time.

**Test.** `LastCopyRestartTest.aSecondCommandWaitsUntilTheFirstHasDoneWithItsNode`.

**Cost.** Commands that run side by side are no faster than one.
