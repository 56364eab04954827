# In a queue with a small cap, one sick node hung a job

**How it showed.** A function blocked on one node of three. With a cap of 50% the job stood at its cap for ever, while two nodes were idle. With the node paused it stood there for two minutes.

**Found by.** Testing of the driver's handling of many programs and of retries.

**Cause.** The stuck task filled the cap. So no other task could finish and show that it was late, and no copy of it could start.

**Fix.** If all of a queue's tasks are on one node and have run for 20 s, one more may start on another (`CoreShares.isHeldUpElsewhere`). The usual rules for late tasks then have a finished task to judge by. In the bug's script the job took 50 s with the cap, and 69 s without one.

**Rejected.** Not counting late tasks at all, since every task of a stage of long tasks is late until the first ends, and the cap would be void. Letting only a speculative copy share its original's place, since no copy starts on a node that has queued tasks. Ending the late task to free its place, since a task that is only long would lose its work.

**Test.** `CoreSharesTest.aNodeWhoseLongTasksFillACapLeavesRoomForOneTaskElsewhere` tests the new rule, so it does not compile without the fix.

**Cost.** A queue whose cap one node can fill may exceed it by one task, if its tasks take over 20 s. A paused node's tasks still count until Spark gives up its executor, so such a queue runs one task at a time meanwhile.
