# `get` exited with 1 when the pool stopped under it

**How it showed.** Every node was killed during a `get`. It exited with 1, which a scheduler does not retry, although nothing was lost.

**Cause.** A holder that was out of reach counted like one that had no intact copy.

**Fix.** The status is 3 unless every holder has denied having the file. The same holds for `show`, `get-plan`, `explain` and the chunks that `reference` reads.

**Test.** `StoreTest.aCommandIsWorthRetryingOnlyIfAHolderWasOutOfReach`, and `LostPairTest`.

**Cost.** A file whose holders are gone for good gives 3 until they are removed from the pool.
