# The success of one night ended the retries of another that shared its program

**How it showed.** `post` appends ten rows. It was run by itself, and a night of `post` and `mail` joined it. The first command exited with 0, `mail` failed, and the night's retry appended again. The same happened if the night came first, and `post` was then joined or kept by itself.

**Found by.** A review of the code.

**Cause.** A program's record knew only the last night that had submitted it, and any client's success marked its run as done with.

**Fix.** The record also lists the earlier nights that share the run and may still be retried (`SharedRuns`). A success ends only those nights whose parameters and jobs it has. A submission is a retry if it repeats any that is left.

**Test.** `ResubmissionTest.theSuccessOfAProgramByItself…` and `aNightIsRemembered…`. `RetryHistoriesTest` states the rules, and checks random histories against them.

**Cost.** The record has a new field, which is empty in earlier ones. It holds the last ten such nights.
