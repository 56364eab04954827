# Delta Lake's `MERGE`, `UPDATE` and `DELETE` answered that they had changed no rows

**How it showed.** `num_affected_rows` was 0 or -1, and so were the counts in the table's history. The rows were right.

**Found by.** A tester who used the pool as a client would.

**Cause.** Delta Lake counts rows in SQL metrics, and the tasks' updates of those did not come back to the program.

**Fix.** They travel like any accumulator's, and so count once.

**Test.** `delta.py` in `TableChangesTest`.

**Cost.** A few hundred bytes more in each map output of a program's query.
