# Open: After a `--detach` has joined the night of a client that was just killed, the next run does nothing

**How it shows.** `run` is killed with `kill -9` while its program runs. Within about six seconds, `run --detach` joins the night, which succeeds. The same command is given again, within 20 hours and with the same parameters. It passes for a retry and exits with 0, but the program does not run, so its rows are not appended.

**Found by.** A review of [the fix for an interrupted night](bug-detach-that-joins-an-interrupted-night-spoils-the-next.md).

**Cause.** The killed client keeps its claim on the night until its ZooKeeper session expires. Until then the journal takes it for a client that still waits and may retry, so the detached night does not take its night's place (`SharedRuns.passedOn`).

**State.** Open. That fix covers a client that is interrupted, or whose session has expired. No fix for the seconds before that has been tried. At the moment of the join, ZooKeeper cannot tell a killed client from one that waits. To ignore the claim would let the retry of a waiting client repeat its writes. To wait for the claim to expire would delay every `--detach` that joins a waiting client.

**For users.** Wait ten seconds after killing a client before you give `--detach`, or retry without `--detach`.

**Test.** `known-bugs/run detach-just-after-a-killed-client-spoils-the-next-run` is expected to fail.
