# A sink that wrote a log failed after it had delivered its rows

**Found by** testing of suspected losses and wrong answers.

**How it showed.** The job was submitted from a folder that the nodes lack. It failed for `client.log` after its write, so each retry doubled the rows.

**Cause.** What tasks leave is copied to the program's working folder, and a temporary one must be empty at the end. Files beyond the 64 MiB that travel with tasks' results failed the write too.

**Fix.** From a temporary folder such files go into the job's output, as `_task-files-N.zip`. A file that had no room in its task's result is fetched from its executor after the write.

**Not chosen.** Dropping the files, as YARN does. [Nothing tells a sink's results from its scratch files](sink-with-a-folder-option-of-its-own-loses-files.md).

**Test.** `ForeachTest#aSinksLogIsKeptInTheOutputIfTheWorkingFolderIsTemporary`, and `KeptFilesTest`.

**Cost.** Large files cross the link once or twice, through the driver, and the archive takes two copies. The write still fails if an executor is lost before its large file has been fetched, or if an option of the sink leads above the working folder.
