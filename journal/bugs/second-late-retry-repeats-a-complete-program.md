# A second late retry repeated the program that the first had refused

**Found by** the testing of the operator's tools. No release had it.

**How it showed.** A program with unseen writes completed on Monday, and failed on Tuesday. Monday's retry was refused, and the same command then ran it again.

**Cause.** The refusal left a record with Monday's id, so the next retry passed for an edit of the latest run.

**Fix.** A record that only holds a refusal does not count as that run.

**Test.** `RunIdTest.aLateRetryThatWasRefusedIsRefusedAgain`. It was seen to fail without the fix.

**Cost.** None.
