# An action failed if a large result was lost and came out shorter

**How it showed.** By reading the code. If an action's results of over 32 MB were lost while the driver read them, and their task gave less the second time, the action failed.

**Found by.** A developer, while looking for hangs and needless failures.

**Cause.** `Fetch` went on from its old offset, which was now past the end.

**Fix.** It finds nothing there, and the program is told the new size. Two neighbours were fixed with it. A result that was lost twice may come out as it did at first (`Replicas`). And the driver stops reading ahead once the results exceed `spark.driver.maxResultSize` or the action is cancelled (`Stretches`).

**Tests.** `LateLossTest.thereIsNothingPastAPartitionsEnd`, `ReplicasTest` and `StretchesTest`. A result that was damaged beforehand did not show it on a real pool, since the loss must fall between two reads.

**Cost.** A program's request to run a stage has one more field. Nothing that is stored has changed.
