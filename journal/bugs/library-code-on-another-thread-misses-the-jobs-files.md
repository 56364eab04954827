# A library's function that a task handed to another thread missed the job's files

**Found by** the testing of clients and connectors.

**How it showed.** A task gives Guava's `Files.isFile()` to a parallel stream or an executor service, and asks it about a shipped file by its name. The answer is false. With a lambda of the program's own around it, the answer is true.

**Cause.** On a thread that was not a task's, the shared executor knew the program only by its classes on the stack.

**Fix.** A job with JVM code has [executors of its own](../program-executors.md), whose real working folder holds its files.

**Test.** `OneExecutorTest.eachJobHasItsOwnStaticFieldsFolderAndNativeLibrariesAndItsMarkedFilesAreDeleted`.
