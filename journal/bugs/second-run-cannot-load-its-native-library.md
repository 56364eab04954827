# Open: A jar's tasks cannot load a native library that an earlier job has loaded

**Found by** the testing of clients and connectors.

**How it shows.** The tasks of two jobs call `System.load` on one path. The second job fails with `UnsatisfiedLinkError: already loaded in another classloader`. It gives no wrong answer.

**Cause.** The JVM binds a library's path to one class loader until that is collected, and each program has its own loader in a shared executor. So has each session of a notebook server.

**What a fix needs.** No fix has been tried. Each loader could load its own copy of the file, through `findLibrary` and a patch of `Runtime.load0`.
But a copy in another folder no longer finds the libraries that it names through `$ORIGIN`, so a job that runs today could fail. The libraries that it depends on would also still be shared, with their state.

**What to do.** Copy the library to a new temporary file, and load that once, in a static initialiser.

**Test.** `known-bugs/run second-run-cannot-load-its-native-library` is expected to fail.
