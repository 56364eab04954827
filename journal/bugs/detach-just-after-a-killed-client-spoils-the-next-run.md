# After a `--detach` had joined the night of a client that was just killed, the next run did nothing

**How it shows.** `run` is killed with `kill -9` while its program runs. Within about six seconds, `run --detach` joins the night, which succeeds. The same command is given again, within 20 hours and with the same parameters. It passes for a retry and exits with 0, but the program does not run, so its rows are not appended.

**Found by.** A review of [the fix for an interrupted night](detach-that-joins-an-interrupted-night-spoils-the-next.md).

**Cause.** The killed client keeps its claim on the night until its ZooKeeper session expires. Until then the journal takes it for a client that still waits and may retry, so the detached night does not take its night's place (`SharedRuns.passedOn`).

**Fix.** At the moment of the join, ZooKeeper cannot tell a killed client from one that waits. So the detached command submits its night at once, as before, and then waits for the claims of the nights that it has spared. It takes the place of those whose claims lapse (`Journal.replaceLostClients`). To wait before the submission would be wrong: the night might end meanwhile, and the command would then run its programs anew instead of joining them.

**Test.** `ResubmissionTest.aDetachedNightTakesThePlaceOfOneWhoseClaimLapses…`.

**Cost.** A `--detach` that joins the programs of a client that [does not answer](client-lost-just-after-a-detach-joined-repeats-its-programs.md) returns after up to two session timeouts, which is twelve seconds. Any other makes one more read. An election in ZooKeeper renews every session, so one within those seconds can still make a killed client pass for one that waits.
