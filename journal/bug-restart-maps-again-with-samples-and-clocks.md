# Open: A restarted SQL job maps everything again if it samples a table, or reads the clock through a variable or a literal

**How it shows.** One job has four shuffles, and its driver is killed once the reducers have begun. The next driver reuses the stage that has `REPEATABLE (7)` and `now()`. It maps the other three again from the start: one with `TABLESAMPLE (50 PERCENT)`, one that filters by a variable from `DECLARE cutoff = now()`, and one with `TIMESTAMP 'now'`. On a large table that repeats hours of work within the night's window.

**Cause.** `SeedsAndClock`, in spark/src/main/scala/carpool/spark/plan/SeedsAndClock.scala, fixes only the seeds of functions and the clock calls of the final query. `SqlScript.carryOut` evaluates `DECLARE`, `SET VAR` and `CACHE TABLE` by the real clock. Spark's parser draws a sample's seed and reads `'now'`. So each driver's stages have new fingerprints.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** A restarted SQL job maps again with `TABLESAMPLE`, `TIMESTAMP 'now'` or a variable that reads the clock. Use `REPEATABLE` and `now()`.

**Test.** `known-bugs/run restart-maps-again-with-samples-and-clocks` is expected to fail. [Its folder](../known-bugs/restart-maps-again-with-samples-and-clocks/README.md) has the full description.
