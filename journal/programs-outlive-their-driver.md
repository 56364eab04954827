# Programs that outlive their driver

## The problem

A program's process was a child of the pod's driver, or of an executor, and its right to write was tied to the driver's epoch. So a lost driver failed every running program that was not restartable, even one that had written nothing.
A restartable one began again from its first line, 29 s after the kill on eight nodes. Every notebook lost its session. Nobody is awake during the night, so such a job has missed its window.

Stages already resumed by their fingerprints. What was missing was a process that stays, and a way for the next driver to learn what the last one knew.

## Where the driver's knowledge goes

| Option | |
|---|---|
| The program reconnects, and sends its state again | This was the plan. It fails at the end: a jar may call `System.exit`, and the driver may be lost after that and before the commit. The program would also hold every stage's code and 512 MB of printed output in its own heap, and it cannot know whether a request without a reply had begun its tasks. |
| The driver writes its state to ZooKeeper | A stage may have 96 MB, and each action would cost several writes. |
| The daemon logs every request and reply, and the next driver replays them | Simple, but it grows without bound. A notebook's server runs for days. |
| **The daemon holds the open requests, and the records that the driver gives it with each reply** | The program's side does not change at all, since its pipes never break. The daemon opens no message. |

None of the first three was built. The daemon applies a reply and its records in one step, so the records say exactly what the program has been told, and the next driver answers every other request as if it were new.
Small messages stay in the daemon's heap, within a sixteenth of it. Others go to verified files, which need no sync, since the program does not outlive its daemon.

| What the driver held | What becomes of it |
|---|---|
| Stages, with their broadcasts, added files and local data | The request that defined one is a record until the stage is released. |
| Cached frames and finished shuffles | A record names their data, which the next driver pins and later deletes. |
| Accumulators | A record says whose updates the program has had. Those of an open action are read from the memos of its map outputs. |
| The output's files | A record for each write, and one for each file whose holders were repaired. |
| Standard output and error, notes, what it has read | Records; and the daemon keeps the end of the standard error, and how much of it is in the log. |
| A notebook's leases | See below. |
| Its executors | They end with the driver, and the next starts others on demand. |
| Its slot | The next driver seats it before it starts any other program, whether or not there is room. |
| The reports of its earlier stages | They are lost, as a SQL job's are. |

## Never two live copies

A try's token no longer has the driver's epoch. It holds while the job's record names that try, which each of its writes checks in its own transaction.
So a takeover deposes nobody. A driver that cannot find the try first revokes it in the record, under its own fence, and only then waits, undoes its saves and starts another or fails the job.

That wait was counted from the takeover, and now begins later. Waiting 22 s for a silent node and then 22 s more for a revoked try would have doubled the cost of a lost node.
So a daemon kills its tries once its node has not been a live member for 20 s, and a driver that has seen the node absent for 22 s need not wait again. The second wait remains for a node that ZooKeeper hears and the driver does not.

## What would have gone wrong

We found these by reading the code, before any test ran.

- **A deposed driver could kill the program or undo its save.** It sees failures that its successor does not. A daemon now refuses all but the latest epoch, and a driver asks ZooKeeper whether it is current before it kills a program or passes a failure on.
- **The try ended a moment before the job was committed.** A driver that was lost between the two would have failed a finished program. The commit now ends the try, and the daemon keeps the records until then. A script's process is therefore reused a little later.
- **A notebook's lease was the driver's,** and its end would have let the nodes collect files that the server could now still commit. The lease is now the try's own, and a driver deletes it when the try is over.
- **Tasks' attempt ids began at the same number under every driver,** and name the files of a save. A new attempt could have committed the half-written files of an old one. Each driver now begins in another range.
- **Evicted random rows are silently made anew** when a job restarts, since nobody has seen the old ones. A program that goes on has seen them. Its records have a digest of each finished stage, and no task reads a stage that may differ unless it still has that digest.
- **A reused task may have left its rows to a shutdown hook** in an executor that was killed. Only the lost driver knew, so the task's memo now says so.
- **A driver that left a sick node used to take its programs along,** and the restartable ones started again elsewhere. Now they stay, and meet the cut or the failed disk as errors of their own. So a failure is put down to the node if its folder was not writable, or if the node was excluded or lost its driver in the last 30 s.
- **A suspect of a driver's crash waits for its turn.** Had it held its slot meanwhile, the job with the turn could have waited for that slot for ever. It is seated when it has its turn.

One more was found by the first run of `LostDriverProgramsTest`: after a save, an accumulator had 200 for 300. The next driver had adopted the files that were written while its predecessor was paused, and a file has no memo.
A restarted program had the same fault. A stage that writes files now adopts none if it has functions or accumulators of its own, which costs such a save its finished last tasks.

## Tasks with side effects

The driver marks the request in the daemon once the last stage's inputs are ready, and before its first task. So a `foreach` survives a loss during the shuffles before it.
After that mark, the next driver waits until the old tasks cannot be running, and treats them as it treats those of a lost node: it repeats the unfinished ones of an ordinary action, and fails a `foreach` or a sink.

It also fails one whose tasks had all finished, if the program had not read their results yet. Reading would run any task whose result is missing. That window is two requests long.

## What it gains

On three nodes of a busy host, a program went on 5 to 7 s after its driver was killed, by the drivers' logs of five kills in `LostDriverProgramsTest`. Its executors then start cold.
A paused driver costs the 20 s in which its daemon finds it hung as well. One whose node was cut off cost about 25 s, seen once. Nights on 40 nodes were not measured.

`HandoverTest` loses the driver after each call of one program to its daemon in turn, and compares what the program saw and what would be committed with a calm run.

## What it costs

Each request takes four calls to the daemon in place of two writes to a pipe, and one more for each record. They go through a Unix socket if the daemon is the driver's own. A crew's driver uses TCP. That cost was not measured.
A program that has lost its node now fails, or starts again, only once that node has been silent for 22 s.

## What is not done

Programs still start on the driver's node if it has room, so the loss of that whole node takes them along. Spreading them would not change how many a random lost node takes on average.
Once that node is full, any program may now start on another machine, and not only one that can be started again.
