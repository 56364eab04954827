# Two releases did not refuse each other, and a retry doubled an append

**Found by.** Testing of the operator's tools.

**How it showed.** A client of 0.4.0 ran a program on nodes of 0.3.0. The command failed while the program went on, and the retry under the same id appended the rows again. Commands and nodes of 0.3.0 also worked on an upgraded pool.

**Cause.** Both releases wrote and accepted the same notice, and nothing recorded which release a pool ran. The older driver dropped the fields that it did not know from the job's record.

**Fix.** The catalog has a format number (`CatalogFormat`). A command refuses a catalog with a lower one, and every session refuses a higher one.
The first new node raises it, once each member has either answered as this release or been given up by ZooKeeper (`ReleaseCheck`). A node refuses to start beside a running node of another release.
Earlier releases know no number, so the same transaction puts notices where they stumble over them:

| Release | Fails on |
|---|---|
| 0.3.0 and 0.4.0, in each new session | The catalog's identity, which has moved |
| Commands of 0.1.0 and 0.2.0 | The description of the pool, as before |
| Nodes of 0.1.0 and 0.2.0 | A job's tag, which they read before they join or delete |

**Limits.** An earlier release words its refusal as an error in parsing, which quotes the notice. It looks only when it opens a session, and [an open one is stopped otherwise](old-command-writes-through-an-upgrade.md).

**Test.** `MixedReleasesTest`.

**Cost.** A pool cannot go back to an earlier release. Each command makes two more small reads. The daemons have a new service, number 14.
