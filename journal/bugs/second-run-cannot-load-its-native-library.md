# A jar's tasks could not load a native library that an earlier job had loaded

**Found by** the testing of clients and connectors.

**How it showed.** The tasks of two jobs call `System.load` on one path. The second job fails with `UnsatisfiedLinkError: already loaded in another classloader`. It gives no wrong answer.

**Cause.** The JVM binds a library's path to one class loader until that is collected, and each program has its own loader in a shared executor. So has each session of a notebook server.

**Fix.** A job with JVM code has [executors of its own](../program-executors.md). A copy of the file for each loader was rejected, since a copy no longer finds the libraries that it names through `$ORIGIN`.

**Test.** `OneExecutorTest.eachJobHasItsOwnStaticFieldsFolderAndNativeLibrariesAndItsMarkedFilesAreDeleted`.
