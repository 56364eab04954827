# Two saves to one new path both succeeded

**How it showed.** Two `saveAsTextFile` calls for one path were both confirmed, and one lost two thirds of its lines. Two DataFrames in the default mode were mixed.

**Cause.** The mode was checked only when a save began, and the commit merged into whatever had appeared since.

**Fix.** The commit checks the mode again, under the lock of [saving-to-paths.md](../saving-to-paths.md). The default mode and RDDs fail, `ignore` does nothing, and an overwrite replaces what has appeared.

**Test.** `StagedCommitProtocolTest`, and `InterruptedSaveTest.soDoThoseToANewPath`.

**Cost.** Commits to one path take turns.
