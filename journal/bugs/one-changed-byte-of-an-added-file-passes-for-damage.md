# Open: A program fails if it changes exactly one byte of its copy of an added file

**How it shows.** The job fails and says that the file is damaged. So it does if the program only cuts its copy short.

**Found by.** A developer, while fixing [a program's other changes to that copy](changed-copy-of-an-added-file-fails-the-job.md).

**Cause.** A flipped bit and a truncation are what Carpool must take for damage, and nothing tells it who made them.

**State.** Open. Trusting such a change would let a program compute from a damaged file.

**For users.** Work on a copy of the file.

**An attempt for 0.5.0.** Carpool trusted any change that came with a new modification time. When another process then flipped a bit of the copy, the program read a rate of 6 instead of 7, and completed. The change was not kept.
Python's audit hook could show that a script has itself opened the file for writing. That was not built, because it sees no jar and no child process, and the tests of damaged files strike from within the program.

**Test.** `known-bugs/run one-changed-byte-of-an-added-file-passes-for-damage` is expected to fail.
