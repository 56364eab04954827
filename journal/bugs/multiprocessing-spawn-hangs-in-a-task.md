# A task's process pool hung with `spawn` or `forkserver`

**Found by** the testing of clients and connectors.

**How it showed.** A PySpark task called `multiprocessing.get_context("spawn").Pool().map(...)`, and no result came. The same happened with `forkserver`, which is the default of Python 3.14. Stock Spark gives the results.

**Cause.** Such a child imports its parent's main module again. In a task that is `carpool_daemon.py`, which had no guard, so the child became a second daemon and never did its work.

**Fix.** The module starts the daemon, changes the folder and sets its timer only if it is the main program. A child still installs the checks, so that it leaves no unverified bytecode of the job's modules.
The launcher of scripts does not have this mistake, since a child imports the user's script and not the launcher.

**Test.** `StockProgramsTest.eachKindOfProcessPoolWorksInAProgramAndInItsTasks`. It was seen to fail without the fix.

**Cost.** None.
