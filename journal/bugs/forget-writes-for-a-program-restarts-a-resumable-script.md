# `--forget-writes` for a failed program started a script from its first statement

**Found by** the testing of nights and their retries.

**How it showed.** A late table failed a script and a program, each after a write. The program's error asked for `--forget-writes`. With it the script, which would have resumed, doubled a finished `INSERT INTO`, and the retry exited with 0.

**Cause.** The option holds for the whole night, and `RetryRules` spared only complete programs.

**Fix.** If another job has stopped halfway or been refused, a script that could go on fails without starting, and keeps its progress. The next retry resumes it, or starts it from the top if it has the option again. A script that `--skip` or `--repeat` names is resumed at once.

**Not chosen.** Resuming it unasked would lose the finished statements of a user who has undone them, and meant the option for both jobs.

**Test.** `ScriptRetryTest.theOptionThatAnotherJobAsksForDoesNotRepeatItsStatementsUnannounced`. It was seen to fail without the fix.

**Cost.** Such a night takes one more retry.
