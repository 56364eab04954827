# Jobs that kill drivers

[nights.md](nights.md) caught a job that kills the driver that plans it. One can also do so later. Spark compiles the pattern of
`RLIKE repeat('x', (SELECT ...))` on the driver, once the subquery has run. With two thousand million x's, seven drivers ran out of memory in 70 s,
and would have gone on for ever.

Counting every driver that ends with a job's mark, as for planning, would fail any long job that saw three nodes die.

| Who says that it was a job's doing | |
|---|---|
| The successor | It can't tell a crash from a lost node |
| The dying driver | It has no memory left to say so |
| **Its daemon** | Chosen. It sees the exit status, and if it has died too, the node was the cause |

So the daemon turns the marks into strikes (`Marks`): six for a crash, and none if the driver was deposed or lost ZooKeeper or its disk. A driver that is killed
or falls silent gives one, since that can be the kernel's answer to a job, and every retry needs a bound.

| Strikes | The job |
|---|---|
| 6 | Runs beside no other suspect. A further death counts against it, and not against the bystanders |
| 12 | Runs alone on its driver, even a crew's (`Turns`) |
| 18 | Fails |

So only a death with no other job can fail one. The price is two small writes for each job, which it does not wait for. After a crash, the up to twelve
jobs that were running take turns, while the rest of the night goes on beside them.

Laying out the night was a third place. An exception there ended the leader, and in a pod it failed all the night's jobs. Now they are laid out one by one,
without sharing, and only the culprit fails. Whatever else goes wrong in the leader's spreading sends the jobs to one pod.
