# A function found no files beside its script

**Found by** the testing of clients and connectors.

**How it showed.** A function read `glob(os.path.dirname(__file__) + "/blocked-*.txt")`. It found a shipped file in the main program and none as a UDF, and the job exited with 0.

**Cause.** `__file__` was pickled as its base name, so that a stage has the same bytes in each attempt. Its folder was then the empty string.

**Fix.** It is pickled as a call that joins the base name to the folder of the process that unpickles it. The path is absolute, so it also holds after `os.chdir`.

**Test.** `StockProgramsTest`, with `one_python_world.py`. On 0.4.0 that script was seen to print the wrong line.

**Cost.** A function that writes the whole of `__file__` into its rows now gives other bytes on each node, as `os.path.abspath(__file__)` already did. Its base name is the same everywhere.
