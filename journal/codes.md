# The codes

All gains here are uncoded load / Σ L over the real groups, for expected unit sizes, with keys owned by capacity
(1:2:4) unless said otherwise. They leave out framing and the noise in real units. "Imbalance" is the busiest node's
work over its fair share. `LoadTest` and `MappersTest` hold the main figures in place.

## Product weights and the two families

A batch's size is the product of its holders' weights, so that a group's units are equal in spite of unequal nodes.

| Pod | Code | Batches | Design (with 2% framing) | Here | |
|---|---|---|---|---|---|
| 2, 10, 3 | complete, r=2 | 105 | 2.1 | 2.18 | reproduced |
| | complete, r=3 | 455 | 3.5 | 3.61 | reproduced |
| | grid, r=4 | 192 | 4.1 | 4.14 | reproduced with the design's ownership; 4.00 with ours (below) |
| | complete, r=4 | 1,365 | 5.2 | 5.36 | reproduced |
| | grid, r=4, one key has 20% | 192 | 3.4 | 3.42 | reproduced; 3.80 if another large node owns the key |
| 4, 20, 6 | grid, r=4 | 3,136 | 3.4 | 3.41 | reproduced |
| 8, 40, 12 | complete, r=4 | 487,635 | 4.2 | 4.25 | closed form only |
| 20, 100, 30 | grid, r=4 | 1,976,836 | 3.0 | 3.07 | closed form only |
| 80, 400, 120 | complete, r=2 | 179,700 | 2.0 | 2.00 | closed form only |
| | complete, r=4 | 5.3 billion | 0.5 | | not reproduced, nor are the design's mean unit sizes |

## Solving for the complete family's weights

With weight = capacity, a large node holds less than its share, so the small ones set the map's pace. We solve for
the weights (`CompleteWeights`). Units are then no longer equal, and the worry was that padding would eat the gain.
It does not, except in pools so small that a large node holds nearly everything.

| Pod, r | Weight = capacity: gain, imbalance | Solved: gain, imbalance |
|---|---|---|
| 2, 10, 3 at 2 | 2.18, 1.05 | 2.18, 1.00 |
| 2, 10, 3 at 4 | 5.27, 1.17 | 5.36, 1.00 |
| 2, 4, 2 at 4 | 7.74, 1.40 | 7.34, 1.00 |
| 1, 2, 1 at 2 | 3.23, 1.29 | 3.61, 1.00 |
| 1, 2, 1 at 3 | 10.50, 1.67 | 10.46, 1.22 |
| 1, 3, 1 at 4 | 18.40, 1.75 | 14.71, 1.19 |

## Ownership by capacity, not by a/(1-a)

The design gives a grid's node keys in proportion to a/(1-a), which makes its units exactly equal. On 2, 10, 3 at
r=4 that gains 4.14, but the busiest reducer gets 1.42x its share. By capacity the gain is 4.00 and the reducers are
even. We take the 3% more bytes. It also makes ownership independent of the layout, which a join of two tables with
different layouts needs, and is defined for a lane of one node.

## The fitted split

L = max(Σd/(n-1), max d) is what makes the two departures above cheap: nothing is padded until a unit exceeds
n/(n-1) of the mean. On the default grid, computed and theory differ by 0.3% (4.00 against 4.01). Within the room
that L leaves, `Split` gives members equal stretches. The even split was not measured here.

## Which code for which table

A chunk costs about 100 bytes of control traffic for each node in each shuffle (an estimate), and small pieces
compress worse. So `LayoutChoice` takes the complete code at r=2, up to 500 batches, or once its batches reach 8 MB
(11 GB on the default pod at r=4), and otherwise the grid. The 500 admits complete r=3 on the default pod (3.61
against the grid's 2.41), and all small pools, where the grid is poor (1, 2, 1 at r=3: 10.46 against 4.67).
Above 200,000 batches r is lowered: 150 nodes with 1.5 TB get a grid at r=3, and 600 get complete r=2. Pods, not a
larger code, are the answer there.

## A lower r on the default grid

A stage may map each chunk on 1, 2 or 3 of its 4 holders. There are 192 unequal chunks for 84 pairs or 208 triples, so
the choice matters. Gain and imbalance, means of five seeds except in the first row:

| Mappers | Chunks | r=1 | r=2 | r=3 |
|---|---|---|---|---|
| Each chunk takes the next subset in turn | 192 | 1.00, 1.51 | 1.74, 1.29 | 2.16, 1.19 |
| Local search on the sets alone | 192 | 1.00, 1.02 | 2.11, 1.15 | 2.58, 1.25 |
| Sets, and nodes with emphasis 1 | 192 | 1.00, 1.02 | 2.13, 1.07 | 2.61, 1.16 |
| **Sets, and nodes with emphasis 8** | 192 | 1.00, 1.02 | 2.12, 1.03 | 2.61, 1.10 |
| Sets, and nodes with emphasis 32 | 192 | 1.00, 1.02 | 2.08, 1.02 | 2.56, 1.05 |
| Emphasis 8, a 250 MB table | 228 | 1.00, 1.02 | 2.15, 1.02 | 2.65, 1.06 |
| Emphasis 8, 2.5 GB, about 2 chunks a batch | 352 | 1.00, 1.02 | 2.16, 1.02 | 2.69, 1.04 |
| Emphasis 8, 2.5 GB, about 6 chunks a batch | 1,176 | 1.00, 1.01 | 2.17, 1.01 | 2.70, 1.03 |
| Theory | | 1.00 | 2.18 | 2.70 |

A wrong guess: that a lower r would need many chunks to a batch. The search gets 97% of theory from one, so
`Chunking` stops at about two, and none below 1.5 MB. The search takes under 10 ms here, and a second for 311,400 chunks.

r=3 from the grid gains only 2.7, because three owners in four share a lane with a mapper and are served in groups
of three. For its CPU it is the weakest choice; a table that will always run at r=3 should be loaded at 3.
