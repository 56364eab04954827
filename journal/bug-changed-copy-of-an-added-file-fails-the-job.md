# Open: A program fails if it changes its own copy of an added file

**How it shows.** A main program changes the file that `SparkFiles.get` names after `addFile`, as SQLite does to a database that it opens for writing. Its next action fails, and says that the file is not as it was added. If there is no later action, the job fails at its end, after its writes. Stock Spark lets the program go on.

**Cause.** Carpool verifies that copy against the digest that it had when it was added, and cannot tell a change by the program from damage.

**State.** Open. Trusting a file whose time has changed was ruled out, since the tasks of a Spark cluster get the file as it was added, and Carpool keeps no other copy of that.

**For users.** Work on a copy of the file.

**Test.** `known-bugs/run changed-copy-of-an-added-file-fails-the-job` is expected to fail.
