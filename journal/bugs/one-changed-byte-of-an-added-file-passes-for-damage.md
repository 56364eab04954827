# Open: A program fails if it changes exactly one byte of its copy of an added file

**How it shows.** The job fails and says that the file is damaged. So it does if the program only cuts its copy short.

**Found by.** A developer, while fixing [a program's other changes to that copy](changed-copy-of-an-added-file-fails-the-job.md).

**Cause.** A flipped bit and a truncation are what Carpool must take for damage, and nothing tells it who made them.

**State.** Open. Trusting such a change would let a program compute from a damaged file.

**For users.** Work on a copy of the file.

**An attempt for 0.5.0.** Carpool trusted any change that came with a new modification time. When another process then flipped a bit of the copy, the program read a rate of 6 instead of 7, and completed. The change was not kept.

**What was fixed.** An audit hook tells `AddedFile` when a Python script itself opens its copy for writing, and any change with a new time is then the script's. `StockProgramsTest.aScriptFailsRatherThanSplitAKeyOrShipADamagedFile` has both cases: its damage now comes from another process.

**Why the file's change time was not used.** Decay does not move it, and a write does. But so does a stray write by any other process, which is the wrong rate of the attempt above. That would trade a rare needless failure for a wrong answer.

**What is left.** A jar, or a command that the program starts, gives no such evidence.

**Test.** `known-bugs/run one-changed-byte-of-an-added-file-passes-for-damage` is expected to fail.
