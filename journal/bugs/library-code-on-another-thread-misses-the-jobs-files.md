# Open: A library's function that a task hands to another thread misses the job's files

**Found by** the testing of clients and connectors.

**How it shows.** A task gives Guava's `Files.isFile()` to a parallel stream or an executor service, and asks it about a shipped file by its name. The answer is false. With a lambda of the program's own around it, the answer is true.

**Test.** `known-bugs/run library-code-on-another-thread-misses-the-jobs-files` is expected to fail. [Its folder](../../known-bugs/library-code-on-another-thread-misses-the-jobs-files/README.md) gives the cause, and says what has been tried.
