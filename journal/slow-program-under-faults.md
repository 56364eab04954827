# A program that took 447 s under faults

An independent check struck a pool of six nodes with one fault after another, under eight clients, and allowed each command 360 s. At 96530673 one restartable PySpark program took 447 s. Its rows were right.

## Where the time went

The nodes' logs were not kept. These times follow from the record of the faults and from the clients' lines of progress, so each may be off by 15 s.
The host was overloaded: just before, four runs of the same script had taken 46 to 61 s each, under a driver that stayed.

| Try | It had a driver for | What ended it |
|--:|--:|---|
| 1 | 42 s | Its driver was paused, after three stages |
| 2 | 40 s | The driver's node was killed |
| 3 | 70 s | Several faults at once cost the driver. Before that a node was down for 28 s, and the daemon of a ZooKeeper server was paused |
| 4 | 45 s | All nodes were killed |
| 5 | 40 s | The driver was lost again, as a node was killed and replaced |
| 6 | 60 s | It completed |

The other 150 s went by with no driver, while the faults lasted and while new drivers and executors started.
So the program lost its driver five times. It starts from its first line under each new driver, and only the third try lasted as long as the one that completed. That try showed no finished stage, and the record does not say why.

## The same case again

At 79317d94, with the same seed and limit, and again on an overloaded host, no promise was broken in 956 commands and 32 faults. Nothing had been changed to that end, so this run only serves to show where a try's time goes.
The script mostly took 16 to 22 s. Its longest run took 174 s, under four drivers.

Under a new driver it reached its first stage after 17 to 41 s, and otherwise after 5 to 9 s. By the code, two things make that difference:

- **It waits until the earlier try has stopped,** for up to 22 s from the new driver's election. The old driver's node may only be cut off, so without that wait two tries could write at once.
  Each new driver counts those seconds afresh, which is more than is needed where drivers follow each other quickly. The first run showed this wait in one of its 19 lines of progress.
- **Its JVM starts cold,** beside a new executor on every node and every other job that resumes.

## Verdict

We found no hang, and no needless wait that would explain the 87 s. Nothing was changed, and the limit stays. The check can fail again on a host so slow that a try outlasts the time between two losses of its driver.
