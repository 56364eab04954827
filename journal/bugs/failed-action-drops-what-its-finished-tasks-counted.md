# A failed action dropped what its finished tasks had counted

**Found by** testing of PySpark programs, jars and notebooks.

**How it showed.** Three of four tasks sent 750 rows, the fourth threw, and the accumulator said 0. Spark says 750.

**Cause.** Updates travelled only with the answer to an action that had succeeded.

**Fix.** A refusal has the news of the stages that had finished, and the updates of the other stages' finished tasks. The host and its successors remember which inputs have been counted, so a later action adds only the rest. A cancelled action does the same.

**Test.** `StockProgramsTest`, with `failed_actions.py`.

**Cost.** None.
