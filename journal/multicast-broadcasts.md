# A broadcast join's rows are multicast

## The problem

The rows of a broadcast join were gathered on the driver's node, and Spark then gave every executor a copy. On K nodes they crossed the link K + 1 times, and K more times for each further stage that joined them.
A [reply](replies.md) doubles those stages, since the request and the holders both run the joins beneath it. No code helps there, and queries on a star schema have little else to send.

## The options

| | Copies on the link | |
|---|--:|---|
| Spark's broadcast | K + 1 for the first reader, K for each other | What was done |
| Upload the rows to every node's store, as the loader does | 2 | Every node would sync them, and the garbage collector would need to know of them |
| Gather the rows, and multicast them if a join reads them | 2 | It needs no knowledge of the readers beforehand, but waits for two deliveries |
| **The mappers multicast the stage to all nodes** | 1, for all readers and jobs | Chosen |

## The design

The stage has one partition, whose holders are all the available nodes (`EveryNodeStrategy`). It goes by the same rounds as a reply. Spark still broadcasts an object for each join, so [tables are freed as before](broadcast-tables.md), but that object only names the partition (`JoinRows.Delivered`).

The partition is treated as any that a task reads. It is delivered to a node before a task starts there, so a node that was away fetches it. It is verified as it is read, and a task that finds it damaged fails with the blame `INPUT`.

These keep Spark's broadcast:

- rows that take under 12 kB, plus 50 bytes a node and 100 an input, since a round costs each node a few calls;
- rows that might come out differently a second time, because the driver's copy is then the only safe one;
- a pod without multicast, or with a shared executor, which needs only one copy;
- a program's joins, whose rows are part of the code that it ships.

The size up to which a table is broadcast is unchanged. Raising it would change jobs' files, and would cost K copies on a network without multicast.

## What it gave

`MulticastBroadcastTest` has the kernel count a join on four nodes: the whole job sends under twice the rows' bytes, where five copies were due before. It has not been measured on a whole workload, or on a wide pod.
