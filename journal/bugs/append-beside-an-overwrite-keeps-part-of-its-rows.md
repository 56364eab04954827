# An append beside an overwrite kept a part of its rows

**How it showed.** An overwrite committed while an append was writing. Both exited with 0, and the folder had half of the appended rows.

**Cause.** The overwrite took the append's staging folder away with the old files. Later tasks made it again, and the commit took whatever was there.

**Fix.** The commit requires a marker that is made once, at the start, and as many files as the tasks made.

**Test.** `InterruptedSaveTest` overlaps each pair of saves at each step, and removes a prepared file.

**Not done.** Staging beside the target would let both succeed, but fails where the target is a mount point or its parent cannot be written.

**Cost.** Such an append now fails, and must be run again.
