# A night got the tables of a later run id

**Found by** the testing of the operator's tools.

**How it showed.** Monday's night was still running when its table was reloaded, and Tuesday's night submitted one of the same SQL jobs. Monday exited with 0, with one output from each version of the table.

**Cause.** `JobRecord.mayServe` and `Night.clashesWith` assumed that plain SQL gives the same rows under any id. So Tuesday joined the job, and moved it to its own tables.

**Fix.** A night with another run id waits for its turn, whatever its jobs are. Nights without ids [join only if they have the same jobs](nights-without-ids-mix-their-tables.md).

**Test.** `RunIdTest.unfinishedSqlIsAwaitedByAnotherIdEvenIfItsClientIsGone` and `completeSqlOfAnUnfinishedNightIsNotReplacedByAnotherId`. Both were seen to fail without the fix.

**Cost.** The later night starts ten seconds after the earlier one ends. It still reuses outputs whose tables are unchanged.
