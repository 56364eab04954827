# An unchanged retry ran a complete program again once a table had grown

**Found by** the testing of the operator's tools.

**How it showed.** A program sent invoices with `open()`, and another job failed the night. Rows were appended to a table behind the program's input. The scheduler's retry sent the invoices again, and exited with 0.

**Cause.** A complete program with no recorded write ran anew whenever its input changed, although Carpool cannot see every write.

**Fix.** It runs anew only if it is restartable, is an SQL script, or is given `--forget-writes`. Otherwise it is refused, as it is after a recorded write.

**Test.** `RunIdTest.anUnchangedRetryRepeatsNoUnseenWriteWhenAnInputHasGrown`. It was seen to fail without the fix.

**Cost.** A program that only reads must be restartable to follow a changed input in a retry.
