# A new node on another machine emptied a `scratch/` that it found

**Found by:** a review of the fixes to the operator's tools.

**How it showed.** A node's own folder had a user's file in `scratch/`, and the first start deleted it.

**Cause.** `init` and `add` can look only into the folders of their own machine. The daemon checked its data folders, but not its own.

**Fix.** A new daemon refuses such a folder unless it has a label, blobs, or the lock file that every release leaves. A node counts as new while `add` awaits it, or while its machine remembers no catalog.

**Test.** `FirstStartTest`. The failure was seen without the fix.

**Tried or rejected.** Checking at every start would keep a node down after its folder was wiped under its daemon.

**Cost.** None.
