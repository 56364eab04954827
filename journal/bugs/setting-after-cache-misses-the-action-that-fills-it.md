# A setting that was changed after `cache()` missed the action that filled the cache

**Found by** testing of suspected losses and wrong answers.

**How it showed.** The time parser's policy was set to `LEGACY` after `cache()`. Spark gave 101 dates, and the pool 101 nulls.

**Cause.** The cache's stage was compiled and shipped in the copy of the session that Spark makes at `cache()`.

**Fix.** Unless Spark would run the cached plan adaptively, the stage has the settings of the action that first reads it.

**An attempt that failed.** Giving only the tasks those settings changed nothing, because Spark chooses its parser while it generates the code.

**Test.** `StockProgramsTest`, with `failed_actions.py`.

**Cost.** None.
