# A job's tasks used an earlier job's services, XML schema and keys

**Found by** [listing the static state](../state-between-jobs.md) of Spark and its libraries.

**How it showed.** Two jars each offered a JDBC connection provider, a file system and a codec as services. Each had its own `row.xsd`, and its own keys for Parquet and ORC. The second job's tasks got the first one's, or none.

**Cause.** Each of these is found once in a JVM, or is kept under a name that both jobs use.

**Fix.** `OwnRegistries` gives each program its own copy. Hive's cache of positions in an RCFile has the same flaw, from reading, and is turned off.

**Test.** `TenantsTest`. It was seen to fail without the fix.

**Cost.** With the fixes beside it, an executor changes thirteen more classes when it meets its first program. That is not measured.
