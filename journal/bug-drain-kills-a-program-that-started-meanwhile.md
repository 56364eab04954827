# Open: Draining the driver's node kills the programs that started during the drain, half way through their writes

**How it shows.** While one program runs, drain the node that has the driver. The drain waits for that program. Meanwhile a second one starts, as the next job of a night would, and appends to a table. When the first ends, the drain exits 0 at once. The second fails with "its driver or its node was lost, and it was not started again", with one of its two writes done. No node had failed. It should have run elsewhere, or been waited for.

**Cause.** `Drain.awaitWriters` (cli/src/main/java/carpool/cli/change/Drain.java) waits only for the jobs that it saw at first: "Those that start later know better." But programs are children of the driver, which stays on the draining node and goes on starting them. `Daemon.retire` then ends it. `PodCandidacy` (node/src/main/java/carpool/node/PodCandidacy.java) does not look at draining either.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** Draining the driver's node fails a program that started during the drain. Drain between nights.

**Test.** `known-bugs/run drain-kills-a-program-that-started-meanwhile` is expected to fail. [Its folder](../known-bugs/drain-kills-a-program-that-started-meanwhile/README.md) has the full description.
