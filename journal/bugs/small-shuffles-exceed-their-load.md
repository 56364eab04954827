# Open: Small shuffles send more than 1.5 times their computed load

**How it showed.** On 40 nodes, a `GROUP BY` of 24 groups computed 109 kB and sent 223. At r=4, 600 groups computed 274 kB and sent 595.

**Cause.** Every stage called every node to list, open, send, finish, confirm and close, and every mapper sent every owner something.

**What was done.** A stage chooses no owners while it is still small. If it ends small, one node fetches all of it, with no round. `FixedCosts.maxGatheredBytes` allows that only where the usual way would break P6 and would send more bytes in all, so the computed load never grows by waste.

The first attempt sent 197 kB for the 24 groups, of which 113 were handshakes: pods of 34 to 48 nodes opened a connection between every two nodes, and then closed them as too many. A daemon now keeps 48.

| On 40 nodes | Computed | Sent | Ratio | Sent before |
|---|--:|--:|--:|--:|
| 24 groups | 59 kB | 96 kB | 1.6 | 223 kB |
| 100 groups | 145 kB | 183 kB | 1.3 | |
| 600 groups at r=4 | 489 kB | 562 kB | 1.1 | 595 kB |

**What is left.** The floor is about 0.9 kB for each node: a call that lists what earlier attempts left, a call that fetches the rows, and the maps' reports. That was 37 kB on 40 nodes, so P6 holds there from a load of about 75 kB. On 10 nodes it was 5 kB. A pod of over 48 nodes also pays 2.9 kB a node for handshakes. No design can meet a ratio for every size, since a map must at least report that it has no rows, but rows that ride in the tasks' results lower the floor further: see below.

These stages are not gathered, and keep the old fixed costs:

- the sides of a join, neither of which knows how large the other will be;
- `REPARTITION`, RDDs and streaming jobs, which may spread few rows because each takes long;
- shared scans, and stages of over 2,048 inputs;
- all stages in a pod of up to eight nodes, where the fixed costs are some tens of kilobytes;
- a stage at a forced r that breaks P6 but still sends less than it would uncoded. Its report warns if it sent over 1 MB.

**The measured floor.** This is the most that any stage over 1.5 times sent beyond its load, in the night's 40 jobs and eight deeper ones, at 3 million rows:

| Pod | `auto` | r=1 | r=2 | r=3 | r=4 |
|---|--:|--:|--:|--:|--:|
| 15 nodes | 215 kB | 215 kB | 80 kB | 102 kB | 113 kB |

That is at most 15 kB a node, which is the only allowance that `NightTest` and `carpool chaos` make. Only jobs 37 to 40, whose loads are under 200 kB, broke the ratio as a whole.
There is no such row for a mirrored pod of 40, so the floor on wide pods is known only for stages that one node fetches. Job 40 shuffles 20 kB from 192 chunks, and sends 44 kB on 15 nodes and 55 kB on 40. Its maps' reports alone take about 7 kB of the 10 that P6 leaves. Rows that rode in the tasks' results would cross the link twice, to the driver and then to their owner, so that would not bring it within the bound either.

**Rows that ride.** That holds on one host, whose loopback device is the link. On real machines the driver's own node is reached without the link, so the rows cross it once. Two things were then built:

- A map output of up to 1 kB (64 kB for a whole stage) rides in its task's result. The driver hands those to its own node (`RideHome`), which verifies them and fetches any others as an owner does.
  The rows are counted, and what the driver exchanges with that node is not, since it is not on the link.
- A new stage is listed on no node. A daemon names its stages in its first answer to a driver, and the driver knows those that it has started itself (`KnownStages`). This helps on one host too.

In the simulation, a stage of 15 inputs with a load of under 4 kB on six machines now stays within 1.5 times that (`OwnersTest`). It has not been measured on real machines, and the floors above were not measured again.
Rows do not ride on one host, for a program, or for the sides of a join.

In one run of the full night, at 30 million rows on 15 nodes of one host, only job 40 broke the ratio: it sent 46 kB for a load of 21. Jobs 38 and 37 came next, at 1.35 and 1.27.

**The next night, and wide pods.** [A later measurement](../jobs-against-their-load.md#the-floor) has the floors for both. On a next night job 40 has a load of 430 bytes, which is less than one call to each node.
No further fix was built for that. Counting calls and reports in the load would meet the ratio, but P6 would then no longer bound them.

**Cost.** A small stage sends nothing until all its maps are done, and one node reduces it. Daemons keep up to 16 more idle connections.

**For 0.5.0.** The floor was [measured again](../jobs-against-their-load.md). There was no time for another attempt at a fix.

**For users.** A shuffle of under 2 kB a node, or a join or repartition of under about 1 MB, can send several times its load.

**Test.** `OwnersTest` and `FixedCostsTest` cover what was fixed. `known-bugs/run small-shuffles-exceed-their-load` is expected to fail. [Its folder](../../known-bugs/small-shuffles-exceed-their-load/README.md) has the description.
