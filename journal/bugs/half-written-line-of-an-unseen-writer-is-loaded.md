# Open: `load` takes half of a line for a row if it cannot see the file's writer

**Found by** a review of [the fix for paused writers](half-written-line-is-loaded.md).

**How it shows.** A writer that runs as another user, or in another container or machine, pauses in the middle of a line. `load` stores that half as a row, as Spark would.

**Cause.** `load` finds writers only among the processes that it may inspect.

**State.** No fix is possible that still loads a finished file without a last line break, because the two have the same bytes.

**Test.** `known-bugs/run half-written-line-of-an-unseen-writer-is-loaded` is expected to fail.
