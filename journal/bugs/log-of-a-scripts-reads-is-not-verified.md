# The log of a script's own reads was not verified

**How it showed.** `DamagedScratchTest` met a kind of file that no test damages. A flipped bit or a lost line there could have let a retry keep a program whose input had changed.

**Found by.** That test, once it met [the fix for a program's own reads](retry-misses-what-a-programs-own-code-read.md).

**Cause.** The log had no checksum and no mark at its end.

**Fix.** A script closes the log with its CRC-32. Without that the program is incomparable, so a retry asks its user.

**Test.** `InputRecorderTest.aDamagedLogOfReadsMakesAScriptIncomparable`.

**Cost.** A script that ends by `os._exit`, or whose forked child reads files, is now incomparable too.
