# After `takeAsync`, a JDBC write repeated a lost task

**How it showed.** A jar called `takeAsync`, and later appended rows by JDBC. A task that was lost after its commit ran again, and its rows were there twice. Also, after `setCallSite`, `countAsync` blocked and could not be cancelled.

**Found by.** A tester of the fix for asynchronous actions.

**Cause.** An asynchronous action was known by its call site, which `takeAsync` leaves set. Every later action then ran on a new thread, which did not know that it was within a write.

**Fix.** It is known by the stack of the thread that submits it.

**Test.** `ProgramsWorld.java` in `StockProgramsTest`.

**Cost.** None that was seen.
