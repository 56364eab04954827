# Files that are out of reach, and programs on a faulty node

[Chaos](chaos.md) found a streaming job that stalled for 300 s, with both copies of its script in a paused pod, and a program that failed because its
driver's disk was full. Outputs had the first fault too. With three pods of 2,1,0, pausing the pod that had a needed output left the next
job running without progress until we stopped it, 228 s later.

## Shipped files go to two pods

Nothing can make one again, and it is small, so the rule is simply stricter: upload, repair and drain all ask `Placement.acrossPods`. One multicast still
reaches both holders. While only one pod is up, the file is accepted there, and repair adds the other later.

A reader used to wait 4 s for a silent holder before it asked the next. Now it asks each for zero bytes, half a second apart, and reads from the
first that answers (`RollCall`). Hedging the read itself would move the bytes twice just when the link is congested.

## Outputs are made again

| Option | |
|---|---|
| The second copy in another pod | A twin must be in the pod. Copying instead cost 801 MB against 200 MB in the night ([twins.md](twins.md)) |
| A third copy of the outputs that others need | Their whole size on the link every night, for a fault that P2 does not cover |
| The leader acts when no holder is a member | It would fail or recall jobs that have already read the file, and miss holders that are up but wiped |
| **Make it again when a task can't get it** | Chosen: it costs nothing without the fault |

Only the last was built. A task that no holder serves no longer counts against its node. The stage gives up when two nodes have said so and
nothing has finished for 30 s (`Drought`); counting each input's 16 retries is what took minutes, in each pod in turn. The driver then asks the holders
itself (`Supplies`), queues the needed job again, and sends the other back to the gate. The same pause now ended the night after 79 s: 20 s to move
the job out of the pod, 45 s to give up and ask, and 14 s to run the three jobs.

The lost output was confirmed, and others may have read it. So it is made again only if the bytes would be the same, and it stays in the journal until then.
A program would also repeat its appends. In those cases the job that needs it fails at once, and tries no other pod.
A script can be random without our knowing, so the new files' digests are compared as well. If they differ, or the run fails, the old output stands (`Recomputation`).

At first the job went back to `queued`, and a sentence among its notes marked the run as a repetition. So `get` was refused meanwhile, the night looked
unfinished and late, and a `cancel` ended a confirmed job for good. Now its state never leaves `complete`. The run has a field of its own, which only
the scheduler reads (`JobRecord.runState`). The other way round, a flag that every command must remember to look at, fails unsafely when one forgets.
All the scheduler's writes pass through one function, which keeps the job's decisions, time and files.

## A program's node

The status and the last words tell whose fault it was: a signal, "No space left", or status 75, with which our own code in the program's process
reports a missing interpreter or a file that it can't fetch. Spark hides some of a full disk's errors, so the free space is looked at too.

| Option, in a pool of one pod | |
|---|---|
| Put its scratch folder elsewhere | No other disk is within the node's budget, and it cures only one of the three causes |
| Run it on another node, apart from its driver | Its channel and its life are tied to the driver by a pipe |
| **The driver gives up its seat** | Chosen. The pod's other jobs lose a driver's start, and keep their map outputs |

Since that costs others time, other pods are tried first. And the executors are asked whether they have the interpreter (`Canvass`), or a mistyped
`--python` would cost three drivers. The next driver is whichever node wins, so with several unfit nodes the three moves can run out.

## Checked

Build 633b467, three pods of 2,2,0, six minutes of faults each: seed 140188 struck 29 faults and seed 330814 struck 76, with no violation. In the second a program
again met a full disk as it started, and moved. It first waited 60 s for ZooKeeper, as it did twice in a pool of one pod. So the disk is now looked at before the start too.
