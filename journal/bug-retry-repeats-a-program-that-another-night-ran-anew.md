# Open: A retry repeats a program that another command has run anew since the night failed

**How it shows.** A night has a program that appends, and another job that fails. Another command runs that program anew with the same arguments, as with `--again`, and succeeds. The night's retry then appends a third time.

**Found by.** A review of the code.

**Cause.** A program's record lists the nights that share its latest run (`SharedRuns`). A new run starts with an empty list, so the failed night is forgotten.

**State.** Open. No fix has been written. To hand the list on to the new run is not enough: the retry would keep a run that was not its own, and that may have wiped the rows of a program which needs it. The list would have to say which nights had an earlier run, so that their retries are refused.

**For users.** Give the retry `--keep` with the program's name.

**Test.** `known-bugs/run retry-repeats-a-program-that-another-night-ran-anew` is expected to fail.
