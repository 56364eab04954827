# A rolling restart

**Problem.** Restarting the nodes by hand, one after another, doubled a long job. It lost the driver three times, because the driver twice moved to a node that was still to be restarted.
It also killed each node's running tasks, and nothing checked that ZooKeeper and the data could do without the node.

| Option | |
|---|---|
| Mark the node as draining, as `carpool drain` does | Loads would leave it out of their layouts for good, its pair would be dissolved, and an interrupted command would leave it draining. Not built. |
| Restart the driver's node first, and keep the others out of the election | The driver moves once too, but nodes that may not lead are no help if the new driver fails. Not built. |
| Ask each daemon to exit, and let its service manager start it | Nothing starts a node that `carpool up` started, and a reboot needs a command anyway. Not built. |
| **An ephemeral mark that keeps only tasks and programs away, and the drivers' nodes last** | Chosen: `RollingRestart`. The mark ends with the command, however that ends. |

The order is worked out again before each node, so it holds if a driver moves by itself. A node's map outputs survive its restart.
The next node waits until the daemon has a new start time, has caught up, serves ZooKeeper if it should, and has an executor that its driver can use.

On four nodes under repeated loads and jobs, one more driver was started, and the two jobs that overlapped the restart ran 11 and 17 maps, against 17 before it. Its cost to a long job was not measured.

**Limits.** One node at a time makes 600 nodes take hours. A rack at a time would be safe for the data, but costs a night as much as a lost rack, and was not built.
The driver's move is a failover, and repeats what any failover repeats.

**Test.** `RollingRestartTest`.
