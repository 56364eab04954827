# Where the driver and the shuffle can be extended

Sorted and kept runs, replies, and cheaper recovery all change the driver. Before them, 32 files took `Cluster`, which exposes ZooKeeper, Spark and the store.
No unit test could build the night runner, because a `Cluster` cannot be stopped and ends its process on any surprise. `TaskScheduler` had 884 lines, and `Pod` 642.
The changes below were meant to alter no behaviour.

| To change | Go to |
|---|---|
| When a shuffle's rows move, to whom, and how | `DeliveryStrategy`, which starts a `ShuffleDelivery` |
| What a reducer reads | `ShufflePartition` in the task, and `Shuffled` in the driver |
| What is kept, and for how long | `StageRetention` |
| Retries, copies of late tasks, nodes that get no tasks | `RetryPolicy`, `SpeculationPolicy`, `ExclusionPolicy` |
| Where a task runs, or moves to | `TaskPlacement`, `QueuedTaskMover` |
| What stage code may use | `StageContext`: `Timers`, `TaskLauncher`, `StageJournal`, `StageFiles` |

## How we know that nothing changed

The simulation keeps a digest of every event's time and every message. We recorded it for all 4,749 simulated runs that the tests of `core/shuffle` make,
before and after, and all were equal. That is a stricter check than the tests' own assertions, and it takes three minutes. It does not cover the `spark` module.

## Options

| Option | Outcome |
|---|---|
| Pass each class only the interfaces that it uses | Rejected. `StageRun` would take seven more arguments, mostly to pass them on. There is one context for each layer instead: `StageContext`, `HostContext` and `NightContext`. Each extends the one before, so a stage cannot reach the job journal. |
| Put the job journal behind an interface too, with a model in memory | Rejected. ZooKeeper and two real nodes start within seconds in the test's JVM, and a model would repeat the journal's rules. `NightRunnerTest` runs six cases in 20 s. A seeded simulation of whole nights will still need such a model. |
| Choose the delivery when the stage is planned | Rejected. Whether a stage is tiny is known only when its last map has ended. So a strategy is asked after each accepted output, until it starts. |
| Let every reader give a stream of blocks | That was the old interface, with a special hook for divided shares. A merge of sorted runs has no such stream, so `RowSource` gives column batches. |
| Let the driver make every decision about eviction | Rejected, as [before](stage-cache.md): a node may need room while its pod has no driver. `StageRetention` therefore has the driver's rules and the nodes' rules side by side, and each process calls its own. |

## What it found

- `Pod.troubles` threw for a node that was draining and had never been excluded, so the dashboard lost that driver's view for as long as the drain took.
- The log gave the wrong length for an exclusion that followed ten good minutes.

`Pod` still has about 500 lines. They are mostly one-line methods that pass a call on, and a dozen services that every stage reaches through it.

## The list of bytecode patches

Hosted programs patched bytecode in 27 places, each with its own search for the methods. Several would silently have patched nothing if Spark had renamed a method.
`Interception` now takes only an entry of `BytecodePatch`, and throws if the entry finds no method.

- A list beside the calls would have needed no edit to them, but could have gone stale.
- A test that each method still exists would miss a method whose body has changed. So `patched-methods.txt` has a digest of each method's instructions, with those of its lambdas.
  It does not cover the methods that they call. The JDK's one method is only looked up, and Delta Lake's is left to the system tests.
- Choosing methods by name alone was a wrong guess. The generated file showed that this took in three other overloads of `DataFrameWriter`'s commands.
