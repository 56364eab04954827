# The exchange: who knows what

**The first section describes the first version.** Nodes now form the groups themselves: see [shuffle-rounds.md](shuffle-rounds.md).

The design's rule is that multicast is an offer and pull is the guarantee. This is how it was made concrete.

## The driver decides, and nodes only obey

The fitted split needs every member to know every unit's size, and a root must be accepted by somebody. Nodes could agree among
themselves, but each such agreement is a protocol with its own failures. The driver hears every map result anyway, so it forms the
groups from what was *really* mapped: a replica that is late, dead or different is simply not a member. A node keeps no state that
matters: every request can be repeated, and a restart loses only time. The cost is state in the driver for each chunk and owner of a
stage, which pods bound.

## Verifying a piece with nothing but the root

A stage of 192 chunks and 34 partitions has 6,528 pieces. Their digests, sent to the driver and on to the owners, would be about 250 KB
(by arithmetic), which alone uses half of what P6 allows a 1 MB job. A Merkle proof with each piece is larger still.

Instead each bundle starts with a tag: its root, XORed with a hash of its pieces' digests as they were when mapped. The owner digests what
arrived, and must be left with the *accepted* root. A differing replica has another root, so its bundles fail. This would not stop a member
that lies, but members are trusted. It costs 16 bytes a bundle, and they are coded like the rest.

| First version, 10M rows, 2,10,3, r=4 | MB | |
|---|---|---|
| Uncoded | 2,184 | 3.45x measured; later stages can't be coded |
| Theory | 599 | |
| Computed | 609 | skew cost 1.7% |
| Measured | 634 | 1.04x computed |

A stage has a fixed cost of about 80 KB uncoded and 100 to 300 KB coded, seen on stages with almost no rows. That is why P6 is judged
above 1 MB. It is close there: at 1M rows on the default pod, job 32 has four small stages, a computed load of 1.0 MB, and 1.46x.
A coded stage's has since been cut to about 90 KB: see [fixed-costs.md](fixed-costs.md).

`NightTest` caught 1.72x for job 12. A broadcast's rows were pulled twice: to the partition's owner, and then to the driver's node.
It had passed before, perhaps because those were the same node. A stage of one partition is now seated at the driver. Nodes also
connect to each other when the driver starts, or the first small shuffle pays for 210 handshakes.

## Repair twice

A frame lost on the shared link is lost to all its receivers. Sending it again costs one frame; pulling costs three. So the link
repeats what was not acknowledged ([congestion-control.md](congestion-control.md)), and pulls fetch only the byte ranges still missing.
A bundle that then fails its tag is pulled whole.

## Exactly once

Bookkeeping in the daemon could be wrong, so the reader does not rely on it. Its task carries a digest of the accepted pieces of its
partition, in order, and it refuses to start unless what it finds gives the same digest.

## A stage's name covers what it read

We first named a stage's data by its plan alone. For a job that is not deterministic that is wrong: a node that was away when the data
was deleted can bring back outputs made from *other* rows of the stage before. The name now includes the accepted roots of all its
inputs. If accepted output is lost and mapping again gives other rows, the whole job starts afresh under a new salt. Redoing only what
had consumed it would be cheaper, but the case is rare and the simple rule is easy to trust.

## Sort keys that follow the file order

A chunk of the scan log covers a few of job 24's ranges, so with one range a core most units would be empty. A range shuffle of a table
gets up to 16 ranges a core, dealt in turn. At r=2 job 24 gained 2.10 against the theory's 2.18, and at r=4 3.9 against 4.0. Dealing
rows to chunks in stripes at load would also even out units, but it spoils partial aggregates and deltas for every other job; not built.

## Slow nodes

Nodes drift apart when twelve jobs share them, so time in a queue says nothing. A task is judged only from its launch, against three
times its stage's median. One that is 3 s over is no longer awaited, and is run elsewhere if nobody else has its result. A node that
piles up such lag gets no new work for 30 s, then 60, and so on. At most a quarter of the pod is ever set aside, since skew can look
like slowness. [BENCHMARKS.md](../BENCHMARKS.md) has what faults cost.
