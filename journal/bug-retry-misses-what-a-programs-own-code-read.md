# Open: A retry of a night keeps a program although a file that its own code read has changed

**How it shows.** A program reads a rate with Python's `open()`, and another job of its night fails. Someone corrects the file and runs the night again. It exits with 0, and the program's output has the old rate. The same goes for pandas and for a database client of its own. A retry also misses two changes that others make while the program runs: removing one of its input files, and adding a file to a folder that it both reads and saves to.

**Cause.** `InputRecorder` sees only the paths that Spark lists. It cannot tell a file that the program removed or saved from one that others did.

**State.** Open. [An earlier fix](bug-retried-night-keeps-a-program-whose-files-changed.md) covers what Spark reads. Refusing every program would leave no safe way to finish a night that has appended. Python's audit hooks would show `open()`, but not native readers, sockets or a jar's reads; they have not been tried.

**For users.** After correcting input that a program reads without Spark, retry with `--again`, which also repeats its appends. Or send the file with `--files`, so that a change is noticed.

**Test.** `known-bugs/run retry-misses-what-a-programs-own-code-read` is expected to fail. [Its folder](../known-bugs/retry-misses-what-a-programs-own-code-read/README.md) has the full description.
