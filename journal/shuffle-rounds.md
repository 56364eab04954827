# Rounds: a shuffle in which nobody lists the groups

## The problem

In the first version the driver formed every group, and sent each member its list with the size of every bundle. That is 192 groups on 15 nodes. With
mirrored pairs on 600 nodes it would be 4.5 million groups and 13 million units. The driver also kept the size of every piece of every input, and each
node needed a connection to every other. [The experiment with pairs](mirrored-pairs.md) showed that partners can listen, and that this exchange could not be widened.

The options below were weighed by arithmetic, and only the chosen ones were built, unless a figure says that it was measured.

## What a node is told

A mapper needs very little to find its groups. For each of its batches and each owner, the group is the batch's mappers and that owner (in a grid, less the mapper in the
owner's lane). Every member of a group arrives at the same one, because every member but the owner has mapped the same batch.

| Option | Why not, or why |
|---|---|
| Derive everything from the layout, with no word from the driver | A late, dead or differing replica changes who can cancel what. So do repairs, appends with other layouts, and filters that leave out chunks. |
| **The driver sends each node its own batches, and the owners** | It is about 25 KB a node at Larkspur's size. It covers all those cases and all three codes with one rule. |

The driver's state is one entry for each input and one for each node. A node's is one entry for each group that it is in, which is 1% of them on 600 nodes.

## Who learns the sizes

The fitted split needs the size of a member's own unit, which only the other members know.

| Option | Why not, or why |
|---|---|
| Cut every unit into equal parts, which needs no sizes | Units of 2, 1 and 1 then cost 2.5 instead of 2. That is just the pattern that appends leave. |
| The driver relays them | It would hold a size for every unit, which is what we set out to avoid. |
| Members call each other | That is a full mesh of TLS connections. |
| **Members multicast them in frames, and the driver is only a barrier** | No node needs a timeout, because the driver starts the next step when all have answered. |

Frames can be lost, so each coded span repeats the sizes that its sender used. That costs about 10 bytes a span. In return a lost list of sizes cannot
make a receiver decode wrongly: any split can be decoded, and a poor one only leaves gaps. A group of two needs no sizes at all.

## Repairs at two levels

A unit is bundles end to end, and each bundle names its input, so the owner needs no table of contents. But then a lost frame hides all the bundles after it.
So an owner first fetches the gaps of a *unit*, by group and offset, from another member. Only then does it cut the unit up. What is still missing or wrong is fetched *bundle*
by bundle, as before. The driver no longer knows the length of such a bundle, so the owner asks the source for it first.

## Verifying without the sizes

An owner files each bundle under the checksum that its bytes imply, whether or not that is the accepted one. It tells the driver which inputs came, as a bitmap, and the
driver answers with the sum of those inputs' accepted checksums. A partition's checksum, which its reader checks, is also a sum now. So the driver adds each output
to it on acceptance, and forgets the output's sizes.

## Pairs under faults

An input counts as mapped by a pair only if all the pair's nodes in the round have it. Two cheap remedies follow from that one rule:

- If a partner lacks a few inputs, those are sent uncoded by their other mappers.
- If it lacks more than a quarter, it stays out. Its partner reduces alone, and the output is copied. A stage at r=2 is simply this case for every pair.

If a node fails while the sizes are exchanged, the round is planned again without it, which wastes only the lists. If it fails later, its partner sends all its frames again.
If the driver fails, the nodes go on sending, and the next driver sees that round to its end before it asks what they have.

## Overlap with mapping

The first version sent each group as soon as its last input was accepted. Chunks are mapped in the table's order, which is unrelated to the groups, so by our reckoning nearly all became ready at the very end. Now a
stage has one round unless its batches have 16 inputs or more. Then it has up to 16, each with the same slice of every batch.
A round that is larger than the nodes' memory is [sent in passes](large-stages.md#passes).

## What the simulation caught

The seeded simulation runs its 1,000 old scenarios unchanged, and the same faults again on mirrored pods, half of which have a spare node.

- A partner that had been left out of a round, but sent a few inputs on its own, was counted as having listened. It then fetched its pair's whole share uncoded (5 seeds of 1,000, all with a random mapper).
- After a driver's loss, a node that had received both its own partitions and a replica writer's was not recognised as having either. By reading, the first version had the same fault and hid it: it
  pulled those rows again, and the test counts frames.
