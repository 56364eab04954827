# A shipped script lost to a system command of its name

**How it showed.** A shipped reducer named `sum` gave the checksum of `/usr/bin/sum`.

**Cause.** The working folder was last on the `PATH`, and missing from one that `--env` gave.

**Fix.** The folder is first on every `PATH`. A command whose first word is a shipped file is run by its path, so that it also prevails over the shell's own commands, such as `test`.

**Test.** `StreamTest.shippedScriptsPrevailOverTheSystemsCommandsAndABlankCommandIsNone`.

**Cost.** A shipped file now hides a system command of its name from the job's scripts.
