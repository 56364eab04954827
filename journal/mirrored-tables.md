# Mirrored tables: pairs, chunks, appends and replacement

[Mirrored pairs](mirrored-pairs.md) let one code span a wide pod. This page is about the storage under them: who is paired with whom, how rows are cut,
and what moves when the pod changes.

## Pairs

A pair should be of like nodes, since it works at the smaller one's pace, and in two racks, since it holds both copies of an output. Where the two wishes
conflict, the racks win. `Pairing` first pairs within each class, from its two fullest racks; then the leftovers across classes; and if those all share a rack, it splits
a pair that has no node there. A property test shows that this gives the most pairs across racks that are possible.

The pairs are stored in the pool's spec, because any function of the present nodes would pair many of them anew when one leaves. A draining node's place
goes to its replacement at once, but is stored only when it has left, so `drain --cancel` has nothing to undo in the spec.
At first a replacement was paired like any added node until the drain began. If it shared a rack with the spare or with another replacement, that split a
healthy pair for good. It now stays single until it takes its place.

## When `load` chooses them

Four copies are mirrored where a grid would have more than 5,000 batches, which is from 34 nodes on. The table's size plays no part, unless it affords the
complete code. A grid sends a third of a shuffle, and again a third for a large output's second copy; pairs send a half for both. With two thirds of the bytes
feeding large outputs, that is 0.56 against 0.5, and the grid has far more batches. Before, `--coding 4` on such a pod stored two or three copies, and said so only afterwards.

## Chunks

A chunk's rows for one owning pair are a piece. A row of the night's scan events takes 51 bytes in a piece of 10 rows, 33 in one of 100, 26 in one of 1,000 and 23 in one of
30,000. So chunks should be few. But a group of three pairs sends max(Σd/2, max d) for units of sizes d, so coding gains 2 only while no unit exceeds the other two together.

The figures below are **simulated**, for nodes 20,100,30: those bytes for a row, 20 more for a piece, random keys, and the fitted split. For 100M rows loaded at once the
simulation gives 13.3 bytes a row; a prototype with real rows gave 13.2. `MirroredChunkingTest` repeats the chosen rows with the product's code.

### Appends of 3.6M rows

Bytes against the same rows loaded at once. The last column is a table from which the oldest of 28 appends is dropped every day.

| An append goes to | After 4 | 14 | 28 | 56 | Chunks after 28 | Rolling |
|---|--:|--:|--:|--:|--:|--:|
| Every batch | 1.35 | 1.59 | 1.69 | 1.78 | 77,700 | 1.69 |
| The batches in turn, in rounds that double | 1.24 | 1.21 | 1.18 | 1.14 | 15,974 | 1.24 |
| The emptiest batches, each given 0.67 of its share of the whole table | 1.20 | 1.20 | 1.17 | 1.14 | 14,913 | 1.04 |
| The same, 1.25 | 1.10 | 1.11 | 1.10 | 1.08 | 8,734 | 1.03 |
| The same, 2 | 1.05 | 1.10 | 1.09 | 1.09 | 5,464 | 1.19 |
| **1.25, and no piece under 100 rows** | **1.05** | **1.08** | **1.07** | **1.07** | **6,033** | **1.03** |
| 1.5, and no piece under 100 rows | 1.05 | 1.09 | 1.06 | 1.07 | 5,324 | 1.08 |

The first idea was rounds that double, which keeps every batch between once and twice the same level and so pads nothing. It misses the aim of 15%: padding is
cheaper than small pieces. Filling the emptiest batches needs no state but the table itself, and also mends what drops and moves have left uneven.
Chunks stop growing at pieces of 2,000 rows. An append that is large enough to give those to every batch does so, and then codes well by itself. The same size makes a stripe of
partition folders.

The price is that one small append, read alone, gains next to nothing. Spread over every batch it would gain little more, since its pieces would have 17 rows.

### Tables too small for every batch

| Rows | Rows in a piece, with every batch | Bytes a row, with every batch | With one chunk for each node |
|--:|--:|--:|--:|
| 1M | 5 | 35.8 | 30.4 |
| 2M | 10 | 27.3 | 27.9 |
| 3M | 14 | 23.8 | 26.8 |
| 8M | 38 | 18.6 | 24.7 |

Bytes for pieces under 10 rows are extrapolated. Every batch is filled from 15 rows a piece on. Below that a table has one chunk for each node, so 30M rows on 600 nodes are 600 chunks and not 44,850.
Batches are taken in the order of a round-robin tournament, so that any run of chunks is spread over all pairs.

Two other shapes pad nothing with fewer batches, and were not built. The batches of a few pairs with all others gain 2, but those few pairs map the whole table.
The batches between two halves of the pod are even, and half as many, but leave the fitted split no slack for hot keys.

### Large tables

With `--chunk-size`, chunks fall on batches by chance, so that loads need not know of each other. That costs 27% with one chunk a batch, 12% with two, 5% with four and 1.5% with eight.
The planner asks for eight, and only where such chunks exceed 48 MiB.

## A pod that changes

One procedure, `MirroredReshaping`, puts a segment's chunks on the pod's present pairs. A chunk stays with the pairs that have a copy; what is left open goes where the
batches stay most even. On 150 nodes, with one chunk a batch (`MirroredReshapingTest`):

| Change | Sent | The shuffle afterwards |
|---|---|---|
| Eight nodes are replaced | What they held | The same |
| A node leaves, and the spare joins its partner | What it held | The same |
| A node leaves, and there is no spare | Twice that | Within 2% of a new load |
| A pair is added | Its share, twice | Within 2% of a new load |

In a grid any node of a lane can take another's place. Here only the partner can, which changed two things:

- A load keeps a pair of which one partner is down, and lists that partner as a holder, so that it fetches its chunks when it returns. The first version left the pair out.
  With one of two racks down that would have left no pair at all.
- Repair still restores four copies, but a stand-in keeps a chunk safe without helping the code. It belongs to a third pair, and `PairIndex` tells it from a real
  holder only while the absent partner is down. So stand-ins are recorded after every repair and move, and the partner takes its chunks back by that record.

## Pairs, as an operator sees them

A pod's nodes are joined into pairs once: like nodes together, in different [racks](../docs/racks.md) or else on different hosts. The leftovers of odd classes
pair with each other and work at the smaller one's pace. One node may be left as a spare, which holds no mirrored table.
`carpool status --json` names each node's `partner`. A partner that is down during a load fetches its chunks when it is back.

A mirrored table gains only if it has enough rows for every two pairs: about 0.2 million on 60 nodes, 3 million on 150 and 200 million on 600.
A smaller one is stored in a few large chunks, and its shuffles cost about what uncoded ones do.
Appends to a mirrored table are mirrored too. Small ones go to some of the pairs at a time, so that the whole table codes almost as well as if it had been
loaded at once. A job that reads only a few small appends gains little.
