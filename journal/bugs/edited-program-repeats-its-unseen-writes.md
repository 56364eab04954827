# A retry repeated an edited program whose writes Carpool cannot see

**Found by** reading the limits that earlier fixes had recorded.

**How it showed.** It was not seen on a pool, but a unit test asserted it. A complete program with no recorded write ran again if its code, arguments or settings had changed. A `--conf` that was meant for the failed job was enough.

**Cause.** `RetryRules` took an edit for the user's word that the program may run twice.

**Fix.** The retry is refused, and offers `--keep` and `--forget-writes`, as for a program with recorded writes. A restartable program, and a script that has only read, still run again.

**Test.** `RunIdTest.aRetryRunsAChangedProgramAnewOnlyOnRequest`. It was seen to fail without the fix.

**Cost.** An edited program that really only reads needs one of those options too, or a new id.
