# Balancing the partners of a pair

## The problem

Larkspur's disks would have needed 3.2 hours if they had all worked alike, and the busiest needed 3.6. Two partners also did some work twice that one could do.

## Which partners run a stage at r=2

Such a stage runs on one partner of each pair, and so do its reducers. The side followed the parity of the stage's place in the night, whatever its size.

| Option | Outcome |
|---|---|
| Give half of a stage's chunks to each side | A node can decode only what it has mapped, so each partition would lie half on each partner |
| Deal the stages when the night is planned | The plan's sizes are good only to a factor of ten, and programs have no plan |
| Count all the bytes that each side has ever been given | One uneven night would tilt the next |
| **Give a stage to the side with fewer bytes under way** (`PartnerSides`) | Chosen. A slower side keeps its stages for longer, and so gets fewer |

A stage's bytes come from its trial, and its readers' from the plan. A stage that has kept runs goes to those. Stages that are joined still all take the first partners, and only count against the others:
if they chose, one without kept runs might draw the rest away from theirs.

The planner runs the same class over 64 orders of the stages (`SideModel`). It now also charges a join's tasks to the first partners, which it had left out.
That is what remains uneven on Larkspur's next night, where those joins read the largest shuffle and little else is shuffled.

## A share for each partner

Partners took the partitions of a [share](shares.md) in turn, so both read or divided all of it. A mid node then read two shares at once, which its page cache could not hold.
The projection counted 109 TB a night of rows that reducers read and dropped.

| Option | Outcome |
|---|---|
| Send later stages to one partner only | It also saves an inbox. But the sides of a join must meet, and one side's r is not known when the other starts |
| Divide a share as soon as two of its size would not fit | By hand, this saves 45 TB |
| **Cut shares for each partner, where that makes at most 15% more of them** | Chosen. Larkspur has 720 in place of 680, and only its small nodes' blocks shrink |

Both partners still hear every share, so either can take over. They still take a kept stage's partitions in turn, since that leaves its runs on both.

Without multicast a share reaches only one node, so shares are then always cut for each partner. Joined stages used to go to the first partners there too, for no reason. A night on 16 machines showed those writing twice as much as the others.
