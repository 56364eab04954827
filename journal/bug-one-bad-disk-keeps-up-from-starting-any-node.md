# Open: If one node cannot start, `up` stops all the others again, so one bad disk keeps the whole pool down

**How it shows.** A pool of four nodes on one host is down. The disk of one node, which is no keeper, has become read-only. `carpool up` exits 1 with a bare `java.io.IOException` and leaves nothing running. `get` then says "Start it with `carpool up`". The node cannot be drained or replaced either, since those need a running pool. The three sound nodes should have kept running, with a message about the fourth.

**Cause.** `Startup.run` (cli/src/main/java/carpool/cli/host/Startup.java) treats any node's failure as the pool's, and its `finally` kills every node that it started. It carries on without nodes only if they are on other machines.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** If one node's disk is read-only, `up` starts no node. Start the others with `carpool node`.

**Test.** `known-bugs/run one-bad-disk-keeps-up-from-starting-any-node` is expected to fail. [Its folder](../known-bugs/one-bad-disk-keeps-up-from-starting-any-node/README.md) has the full description.
