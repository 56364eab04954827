# One jar's default time zone reached later jobs

**Found by** the testing of clients and connectors.

**How it showed.** A jar called `TimeZone.setDefault` in a static initialiser. An unrelated script then read a Hive text table's 12:00 as 03:00, and exited with 0. The default locale, system properties and JDBC dialects passed to the next job too.

**Cause.** Each of these is a static field of a class that all programs in an executor share.

**Fix.** `OwnStatics` changes the methods that use those fields, so that they read and write the value of the program for which the thread works. Setting the field back after a task would not do, because other jobs' tasks run meanwhile. A program's dialects begin with Spark's and those that its own jars offer as services.

**Test.** `StockProgramsTest.theJvmDefaultsThatAJarsTasksSetAreItsOwn`.

**Cost.** An executor changes four more classes when it meets its first program. From then on, a thread that works for no task walks its stack whenever it reads a system property. Neither cost is measured.

**What it does not cover.** A shared class that reads a default once and keeps it has the value of the program that used it first. The JDK does so with `javax.net.ssl.trustStore`, for example. An SQL job that is not a program, and is allowed `reflect`, still sets the executor's own properties.
