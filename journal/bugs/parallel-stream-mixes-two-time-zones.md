# A task's parallel stream converted some values in the pool's time zone

**Found by** the testing of clients and connectors. No release had it.

**How it showed.** A jar set its default zone, and its task ran `parallelStream().map(Timestamp::valueOf)`. Some values came out nine hours later than the others.

**Cause.** On a shared thread, `ProgramEnvironment` knows the program by its classes on the stack. A method reference leaves only a hidden frame.

**Fix.** It looks at hidden frames too. The thread's class loader cannot decide, since a shared thread may have another program's.

**Test.** `TenantsTest`. It was seen to fail without the fix.

**Cost.** None.
