# `rotate-secret` restarted the pool without its environment variables

**Found by** testing the fix of [restart-forgets-the-pools-variables](restart-forgets-the-pools-variables.md).

**How it showed.** A pool was started with `BILLING_CURRENCY=NOK`. After `rotate-secret` from another shell, a program read its default currency and completed.

**Cause.** The command stopped the nodes and ran `up` with only its own environment.

**Fix.** It reads a running daemon's variables first. `up` gets those that the command lacks, and runs on the Java that they name.

**Test.** `RotateSecretTest` checks a variable in every daemon. The failure was seen on a real pool, and the test was not run without the fix.

**Cost.** A rotation no longer removes a variable.
