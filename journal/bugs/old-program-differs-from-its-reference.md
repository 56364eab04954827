# The reference of a program that an earlier release ran had other bytes

**Found by** a review of the shorter encoding trials in 0.4.0.

**How it showed.** Under 0.3.0, a deterministic program saved long strings. After the upgrade, `carpool reference` said that its files differed from the job's.

**Cause.** An SQL job records the revision of the planning rules, and its reference plans and writes by that. A program recorded none, so its reference used today's encodings, replies and splits.

**Fix.** A program's output now has its revision. The reference passes that to the program's planner and to its own writer.
For an earlier output, `Choices.revisionOf` tells the release from the job's record: only 0.4.0 stored who had submitted the job.
Trying each revision in turn was not built, because it would run the program's code several times.

One case is still taken for the wrong release: a program that was submitted under 0.3.0, and that completed only after the upgrade to 0.4.0.

**Test.** `EarlierProgramsTest` has the digests of the files that both releases wrote for that program.
The test was seen to fail with the fix undone.
On real pools of 0.3.0 and of 0.4.0, three programs had their references' bytes after the upgrade. One saved those strings, one saved two RDDs,
and one saved a deduplication, a join with a hot key, a window, a sort and two aggregates of a million rows.

**Cost.** A program's record has one more field.

The rules of earlier revisions, and this test, [have since been deleted](../plan-rules.md#earlier-revisions).
