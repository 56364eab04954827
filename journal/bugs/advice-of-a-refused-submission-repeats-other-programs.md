# The advice of a refused submission repeated programs that it did not name

**How it showed.** A retry was refused with the advice to give `--forget-writes` "to run both" of two programs. That also ran a third, complete program again, which appended its rows twice.

**Found by.** A tester of the fixes for retried nights.

**Cause.** The option holds for the whole night, and the error spoke of two programs.

**Fix.** The error says that the night's other complete programs are repeated too, and how to keep them.

**Test.** `ResubmissionTest.theRetryOfAnEarlierNight…` checks the message.

**Cost.** None.
