# The retry of a client that was lost just after a `--detach` had joined its night repeated its programs

**How it showed.** `run --detach` joined the night of a client that was waiting. Three seconds later that client was stopped. Its retry passed for a new night, and appended the rows again.

**Found by.** A test of [the fix for a client that was killed just before](detach-just-after-a-killed-client-spoils-the-next-run.md), which caused it.

**Cause.** The detached night took the place of every night whose claim was gone within twelve seconds of the join, even if its client had been alive at the join.

**Fix.** The detached command asks each client for a sign of life by a write to its claim, and the client answers with another (`Claims.lost`). Only a night whose claim lapses without an answer is replaced. A client that ends before it has answered, which ordinarily takes a fraction of a second, still counts as lost before the join.

**Test.** `ResubmissionTest.aClientThatEndsAfterAnswering…`.

**Cost.** Two small writes for such a join, and a thread in each waiting client. The detached command returns as soon as it has its answer.
