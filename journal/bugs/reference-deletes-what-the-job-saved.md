# `carpool reference` deleted the files that a job had saved

**How it showed.** A script cleared a folder with `shutil.rmtree` and then saved to it. Its reference repeated the deletion, left out the save, and exited with 0.

**Cause.** The reference ran the program with the real files and network, and left out only the writes that Carpool can see.

**Fix.** The reference of a program runs in user, mount and network namespaces of its own (`Confinement`, `confine.sh`). Every folder is an overlay whose changes stay in memory, apart from the reference's scratch and output folders. Only connections to the pool's nodes and ZooKeeper are relayed. Where the machine cannot do that, the command is refused unless it is given `--run-code`.

**Test.** `ProgramWritesTest.theReferenceChangesNoFileAndReachesNoDatabase`.

**Options that we rejected.** Patching `shutil` and `open` would miss subprocesses, jars, tasks and database clients.

**Cost.** A program that reads from HDFS or a database needs `--run-code`. A confined program sees itself as root. The command takes a second or two longer.
