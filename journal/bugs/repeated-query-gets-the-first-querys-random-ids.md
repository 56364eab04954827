# A repeated query got the first query's random ids

**How it showed.** Two runs of a query with `java_method('java.util.UUID', 'randomUUID')` and a shuffle gave the same UUIDs.

**Cause.** Queries shared any shuffle whose plans had the same fingerprint.

**Fix.** A query that holds a user's function, anything random or an outside source gets a salt of its own (`PoolExec`), so it shares its stages and its cache's identity with no other. Within the query, equal stages are still shared.

**Test.** `ProgramsTest.aNewContextOrQueryDoesNotGetWhatAFunctionGaveAnEarlierOne`.

**Cost.** Such a query also repeats its plain shuffles, as it would in Spark.
