# Replica writers listen to the last uncoded shuffle

## The problem

A job's last shuffle is uncoded unless it starts at a table. To write the output a second time, the same rows were then sent again, in full.
In eight deeper jobs at 3 million rows on 15 nodes that was 235 MB of 943. Only mirrored pairs were spared it.

## The options

| | Bytes on the link, for a stage of 1 on K equal nodes | |
|---|---|---|
| Send the rows again, or copy the files | 2 (1 - 1/K) | What was done |
| Pair the nodes for the stage, as a mirrored pod does | 1 | It needs no new message. But an odd node has no partner, and if the output turns out small, 1/K was sent for nothing: 8% on 15 nodes, 33% on 4 |
| **A listener for each partition** | 1 - 1/K, and 1/K more if it is used | Chosen |

A listener keeps the frames that are sent to the owner. Nothing is sent for its sake, so it lacks the rows that the owner mapped itself. Whether the
output is written twice is still decided when the first files have been timed ([twins.md](twins.md)). Only then does the listener fetch the rest.
A wrong guess therefore costs an inbox that nobody reads, and no bytes on the link but a tag of 17 bytes for each further bundle.

That needed two changes to rounds, which [replies](replies.md) use too:

- A node can receive as several participants, one for each set of nodes that it shares partitions with.
- `CheckPartitions` verifies such a node in one call. `ConfirmBundles` assumes that all of a node's partitions come in one bundle, and `FetchBundles` would take a call for each set.

## When `auto` listens

The stage must be uncoded, be read by a job's last stage, and have multicast. The output that is expected (the last run's, or else a guess from the plan)
must be one for which replica writers could pay if the last stage did nothing but write, at 20 MB for each CPU second. On a link that is faster than that, nobody listens.

A coded stage is left as it was. A listener cannot cancel what the owner can, and sending a stage twice at a gain of 3 costs less than once uncoded.
