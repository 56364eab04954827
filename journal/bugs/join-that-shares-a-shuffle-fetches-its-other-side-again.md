# A join that shared a shuffle fetched its other side again

**Found by** testing of the exchange on mirrored pairs.

**How it showed.** Without multicast, a window job and a join shared a table's shuffle, and both wrote large outputs. The stage of the join's other side sent 1.8 times its load.

**Cause.** The join took over the window job's replica writers, which had been chosen for that shuffle's shares. The other side had coarser shares, so several writers needed each. Only the first was sent it, and the others fetched it whole, at the shuffle's cost.

**Fix.** The replica writers of a shared shuffle now follow from the partitions' owners, so a share has one writer however it is cut.
That cannot be done for an output that another job needs, or where writers go to the nodes that keep runs. There the further copies of a share are priced, and the files are copied instead if that is cheaper. Otherwise they count as the output's second copy.

**Test.** `ReplicaWriterLoadTest.aJoinMayTakeOverTheReplicaWritersOfASharedShuffle` sent 1.66 times its load without the fix, and 1.02 times with it. [The run on 16 machines](../scale-model.md#still-open), which probably met this bug, has not been repeated there. On one host [its job is now at 1.02 to 1.06](../jobs-against-their-load.md#a-join-with-a-large-output-without-multicast).

**Cost.** On unequal nodes, one writer makes the second copy of all of a large node's parts. If it lags, those parts are copied. That was not measured.
