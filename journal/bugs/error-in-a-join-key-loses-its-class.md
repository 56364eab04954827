# An error in a join key or a partition key reached the program without its class

**How it showed.** A join's key met a malformed value. Stock Spark raises `NumberFormatException`, and here it was a plain `SparkException`.

**Found by.** A tester of the fix for task-errors-lose-their-class.

**Cause.** The router evaluates a shuffle's keys outside the code that packs a task's error for the program.

**Fix.** That code now surrounds the router too.

**Test.** `odd_actions.py` in `StockProgramsTest`.

**Cost.** None that was seen.
