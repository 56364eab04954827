# After a `--detach` had joined an interrupted night and succeeded, the next run wiped rows or did nothing

**How it showed.** `reset` overwrites a table, and `billing` needs it and appends. `run` was interrupted during `billing`, and `run --detach` joined the night, which succeeded. The next run started `reset` and refused `billing`, which left the table empty. A night of one program was kept instead of run.

**Found by.** A tester of the fixes for retried nights.

**Cause.** The detached night took the place of the interrupted one for the complete programs, but not for the unfinished ones, in case its client still waited. The programs then disagreed on whether the night had succeeded.

**Fix.** The journal decides once for the whole submission. A detached night takes the earlier one's place for every program, unless a client still claims that night while it is under way with no failed job, and then for none.

**Test.** `ResubmissionTest.aDetachedNightTakesThePlace…` and `aNightWhoseClientStillWaited…`.

**Cost.** One more listing in ZooKeeper for a detached submission. A client that is killed outright keeps its claim until its session expires. A detached night that joins in that time needed [a fix of its own](detach-just-after-a-killed-client-spoils-the-next-run.md).
