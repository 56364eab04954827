# Open: map tasks write beyond a node's disk budget

**Found by** the testing of the core.

**How it showed.** Three nodes with 200 MiB each ran shuffles of four sizes. The fullest node peaked at 63, 116, 181 and 287 MiB. Of the last, 164 were in `stages/incoming`, and a node was over its budget for about 3 s of 100.

**Cause.** The executor writes there without a reservation. Files that the daemon has accepted stayed within the budget.

**State.** Open, with [a script](../../known-bugs/map-tasks-write-beyond-the-disk-budget/README.md). No fix has been tried.
