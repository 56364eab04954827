# Open: A program fails if it changes exactly one byte of its copy of an added file

**How it shows.** The job fails and says that the file is damaged. So it does if the program only cuts its copy short.

**Found by.** A developer, while fixing [a program's other changes to that copy](changed-copy-of-an-added-file-fails-the-job.md).

**Cause.** A flipped bit and a truncation are what Carpool must take for damage, and nothing tells it who made them.

**State.** Open. Trusting such a change would let a program compute from a damaged file.

**For users.** Work on a copy of the file.

**For 0.5.0.** Trusting a change that comes with a new modification time was considered, and not built. That time shows that some process wrote to the file, but not that the program did.

**Test.** `known-bugs/run one-changed-byte-of-an-added-file-passes-for-damage` is expected to fail.
