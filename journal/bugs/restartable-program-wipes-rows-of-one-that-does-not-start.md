# A restartable program ran again and wiped the rows of one that did not start

**How it showed.** `reset` is restartable and overwrites a table, and `billing` needs it and appends. An unrelated job failed. The next submission ran `reset`, but refused `billing`, because it had been edited or was given an earlier date. Its rows were gone. `--keep billing --forget-writes` wiped them too.

**Found by.** A review of [the fix for the next date's night](next-night-refuses-a-restartable-program.md), which had caused the first two.

**Cause.** The rule for `reset` guessed what would become of `billing`, from its arguments and the options.

**Fix.** The journal works out the whole submission, holds back each restartable program that would start without a complete one that needs it, and repeats that until nothing changes. Three related gaps are closed:

- Nothing is submitted if a program would start although one that needs it is named by `--keep`.
- `--again` also waits for a program that has started and is queued once more.
- A program is refused, and no longer kept unasked, if a complete one that needs it gets other arguments. That may be a new night, which needs its writes.

**Test.** `ResubmissionTest.aRestartableProgramStays…` and the three tests after them, and `RetryHistoriesTest`.

**Cost.** Those submissions need an option, which their errors name.
