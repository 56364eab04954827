# A filter with rand() pruned no folders, and failed on their rows

**How it showed.** `WHERE CAST(code AS INT) > 50 AND day >= DATE '2026-01-02' AND rand(1) < 0.1` failed with `CAST_INVALID_INPUT` on the codes of an earlier day, whose folder Spark never reads.

**Found by.** Testing of the SQL core's design.

**Cause.** `PruneFolders` skipped a filter unless its whole condition was deterministic.

**Fix.** It prunes by the deterministic parts, as Spark does, and tests the folders first. Leaving out chunks changes the numbers that `rand(1)` draws, so this holds from revision 4 on.

**Siblings.** `(CAST(..) > 1 AND day = a) OR (CAST(..) < 9 AND day = b)` now starts with the test that it implies, `day = a OR day = b`, since a chunk can hold several folders. A filter without generated code, such as one with a lambda, computes its common parts before any test. There each test that may throw is wrapped in an `IF` on the folder.

**Test.** `RejectedFoldersTest.aFilterTestsFoldersFirst` and `aFilterWithRandPrunesFolders`.

**Cost.** Such a filter tests a row's folder more than once. It was not timed.
