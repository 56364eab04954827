# A flipped bit in a Python broadcast gave a wrong answer

**How it showed.** A bit flipped in an executor's copy of a broadcast value between two actions, and the program printed a wrong total.

**Cause.** PySpark keeps the plain pickle in a file, in the script's process and in each executor, and loads it with no check.

**Fix.** The script appends the pickle's length and CRC-32 as it writes it (`carpool_checks.py`). `Packer` verifies that before it ships the value, and a worker before it loads it.
A worker that finds damage leaves a mark for the JVM, so the task fails as the node's fault even if the program catches the exception.

The program's shipped files are verified before a task and after each of its inputs, and [in its own process](program-writes-what-it-read-from-a-damaged-file.md). After damage an executor unpacks them
afresh, with new Python workers and a new class loader, since the old ones may have read the damaged file. Python keeps no bytecode of shipped modules.
The file behind `parallelize` is verified too, and so is the number of values in a large group, whose file PySpark would read short without a word.

**Test.** `DamagedScratchTest.aProgramGivesTheRightAnswersOrIsToldWhyNot`.

**Cost.** A program's shipped files are hashed for each task and each input, which is felt if they have hundreds of megabytes. A worker holds a broadcast's pickle in
memory while it loads it. Damage in the program's own process fails the action or the program.
