# An append that had committed said that it was safe to try again

**How it showed.** The network failed just after the commit. `load` exited with 3, and the repeat doubled the rows.

**Cause.** After the commit, the loader asked ZooKeeper which nodes were up, merely to word its summary.

**Fix.** The summary is worded before the commit. A failure to close the uploader or the pool afterwards is ignored (`Committing`). A program's writes to tables go the same way.

**Tests.** `CommittingTest`. It covers the closing. The order of summary and commit was checked by cutting the network of a paused loader.

**Cost.** None.
