# The reference of a program that an earlier release ran can have other bytes

**Found by** a review of the shorter encoding trials in 0.4.0.

**It is open.** [Its description](../../known-bugs/old-program-differs-from-its-reference/README.md) has how it shows, its cause and a fix, with a script that has shown it once. There was no time to try the fix.
