# Map tasks wrote beyond a node's disk budget

**Found by** the testing of the core.

**How it showed.** Three nodes with 200 MiB each ran shuffles of four sizes. The fullest node peaked at 63, 116, 181 and 287 MiB. Of the last, 164 were in `stages/incoming`, and a node was over its budget for about 3 s of 100.

**Cause.** The executor writes there without a reservation. Files that the daemon has accepted stayed within the budget.

**Fix.** `MapOutputWriter` reserves room before each spill, and before it writes an output of over 1 MiB. The daemon (`IncomingRoom`) gives it back when the output is adopted or abandoned, and leaves those files out of its own measurement.
When the executor's process has ended, the daemon deletes its files too, which used to stay until the daemon restarted.

**Not chosen.** A sparse file could be its own reservation, since the daemon measures lengths. But an output would then count twice while it is adopted. Ending reservations with a connection would need the daemon's services to know their connections, and a pid does the same.

**Test.** `IncomingRoomTest`. In one run of the script that showed the bug, the fullest node had 192 MB of the 210 that it may store.

**Cost.** One call on the Unix socket for each such output and spill, which was not timed. Smaller outputs are not reserved, since a call costs as much as mapping one. They are adopted within half a second, and the disk's reserve covers them.
