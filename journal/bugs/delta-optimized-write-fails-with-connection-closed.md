# Delta Lake's optimized write failed with "Connection closed"

**How it showed.** Every task of a partitioned write with `optimizeWrite` failed with what looked like a fault of the network.

**Found by.** A tester who used the pool as a client would.

**Cause.** Delta Lake runs that shuffle with `submitMapStage`, and reads it from Spark's block managers. It ran in the program's own process, which the pool's executors cannot fetch from.

**Fix.** The rows are written without that shuffle. Any other call of `submitMapStage` is refused by name.

**Test.** `delta.py` in `TableChangesTest`.

**Cost.** The write makes as many files as it would without the option.
