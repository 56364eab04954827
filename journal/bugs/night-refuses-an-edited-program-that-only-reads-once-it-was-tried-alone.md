# A night refused an edited program that only reads, once that had been tried by itself

**How it showed.** A night failed. Its user edited a program that writes nothing, tried it alone, and ran the night again, which refused the program.

**Found by.** A tester of [the fix for programs that were run anew](retry-repeats-a-program-that-another-night-ran-anew.md), which caused it.

**Cause.** The trial counted as a new run of the night's program, although the night's retry would have run the edited program anew as well.

**Fix.** An edit of a complete program without writes no longer counts as that.

**Test.** `ResubmissionTest.aRetryRunsAnEditedProgramWithoutWritesAlsoAfterItWasTriedByItself`.

**Cost.** None.
