# With a metastore no stream was checked

**Found by:** testing of cases after public reports of other engines.

**How it showed.** A stream with a relative checkpoint wrote all its rows again each night. Endless streams started, and those with state failed in their first batch.

**Cause.** The check was a rule for hints, and the analyser that Spark makes for Hive's catalog runs no such rules.

**Fix.** The check now wraps `ResolveWriteToStream.resolveCheckpointLocation`, through which every stream passes under any catalog. Spark has no hook that both analysers run before it. The two remaining rules for hints are installed only without a metastore.

**Test.** `StreamChecksTest.onlyStreamsThatEndKeepNoStateAndCanFindTheirCheckpointStart`, under both catalogs.

**Cost.** One more class is patched as a program's JVM starts.
