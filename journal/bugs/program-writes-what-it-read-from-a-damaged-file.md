# A program wrote what it had read from a damaged file in its own process

**How it showed.** A bit flipped in the copy of a shipped file that a program's own process reads. The program saved a table with a wrong total, and failed only when it ended, so the table stayed.
A jar that ended with `System.exit(0)` completed. A script whose file of arguments was damaged ran with other arguments, and completed.

**Found by.** A developer, while writing the tests of settings and damaged files.

**Cause.** The process verified its shipped files only when its main program had returned, and its file of arguments never.

**Fix.** The shipped files are verified before each action and each write, and at `System.exit`. The script's launcher compares its arguments with a CRC-32 that it gets in its environment.
What a program's own code writes without Spark is still checked only afterwards: the job then fails, but cannot take that back.

**Test.** `DamagedScratchTest`, which now lists every kind of file under a node's folder: `aProgramWritesNothingThatItReadFromItsOwnDamagedFile`, `aJarThatExitsByItselfDoesNotCompleteWithADamagedFile` and `aScriptDoesNotRunWithDamagedArguments`.

**Cost.** A program's shipped files are hashed once more for each action. A notebook server whose files are damaged fails its queries until it is started again.
