# A jar's tasks found no JDBC driver once another job had used `DriverManager`

**Found by** the testing of clients and connectors.

**How it showed.** A task's `DriverManager.getConnection` failed with "No suitable driver", but only if an earlier job had made such a call.

**Cause.** The JDK looks for drivers once, in the jars of its first caller.

**Fix.** A program's first task in an executor loads the drivers that its jars offer. Each program has its own list of drivers, which goes when the program does.

**Test.** `TenantsTest`. It was seen to fail without the fix.

**Cost.** A driver is loaded even if no task uses it.
