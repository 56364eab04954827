# Mirrored pairs: can a partner listen?

## The question

A wide pod gains next to nothing today, and a large output crosses the link twice: once to its owner, and once to the node that writes
its second copy. The plan for wide pods joins like nodes into pairs and runs the complete code at r=2 over the pairs. Both partners store and
map the same chunks, so both can decode the same frames and write the same file. Until now that had been computed but never run.

**This page records the experiment that came before [the present shuffle](shuffle-rounds.md).** Commit 3db863f put pairs on the first version's exchange, in
about 160 lines, and the next commit removed them.

## What was built

- A layout whose batches are every two pairs, so that a chunk has four holders.
- Both partners receive the partitions of both. One of them owns a partition, and the other writes its second copy.
- A group is three pairs. One partner of each pair sends and the other only listens, and they take turns from group to group.
  A frame names four receivers.

It handles no faults and no change of the pool, and needs an even number of nodes in each class.

## What it gave

To get pairs, set the environment variable that the message of that commit names. Without it, the same commands give today's code.

```sh
git checkout 3db863f && git checkout main -- tools/night
tools/night generate /tmp/pairs --rows 30000000 --seed 7105
tools/night carpool /tmp/pairs --nodes 2,10,4 --up='--pods 1 --share-executors' --coding 4 --link 200 --jobs '23*'
tools/night check /tmp/pairs carpool --jobs '23*'
```

The bytes are the kernel's, for the job alone, with the second copy. Each figure is from one run, and every output equalled DuckDB's. The
runs were made just before that commit was rebased. The host was overloaded, so there are no times.

| 16 nodes, 30M rows | Output | Today at r=4 | Mirrored pairs | Pairs against today | Of which the second copy: today, pairs |
|---|--:|--:|--:|--:|--:|
| Job 23, a dedupe | 740 MB | 343 MB, 11.4 bytes a row | **249 MB, 8.3** | 0.73 | 170 MB, 0 |
| Job 24, a sort | 695 MB | 333 MB, 11.1 | **241 MB, 8.0** | 0.72 | 164 MB, 0 |
| Job 04 | 1 MB | **144 MB, 4.8** | 201 MB, 6.7 | 1.39 | 1 MB, 1 MB |

- **A partner can listen.** Job 23 pulled nothing, and no output file of jobs 23 and 24 was copied, so both partners wrote the same bytes every time.
- Measured bytes were 1.02 times the computed load in all three runs with pairs.
- The model predicts a gain of 2.60 for these nodes. Job 23's was 2.57: 634 MB uncoded, against 246 MB of shuffle.
- **A job with a small output pays**, as predicted: job 04 sent 39% more. On a pod this small the planner must choose between the two
  layouts by the night's mix of outputs, since a table has only one.

## What it says about the new exchange

- Verification, pulls and the commit needed no change for a listener. It is told of a group as its partner is, and sends nothing.
- The present driver forms a group from the nodes that really mapped a chunk. With pairs, one late partner would therefore change the
  group, and the other partner could not cancel its frames. Groups must be formed over pairs, with a late partner left to pull.
- The driver still lists every group and sends each member its list, now twice. That is 56 groups here and 4.5 million on 600 nodes, so this
  exchange cannot be widened. Nodes must derive the schedule themselves.
