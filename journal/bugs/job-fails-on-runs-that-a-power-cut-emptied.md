# A sound job failed on kept runs that a power cut had emptied

**Found by** testing of kept runs.

**How it showed.** Several nodes held a month's runs, and all those files were emptied. The next night's job "failed 16 times".

**Cause.** A task dropped only the first damaged file that it met, and the node vouched for the others unread. So each damaged slice cost a try and a shuffle.
Each partition also had the table mapped again for itself, since its damage showed only when its task ran.

**Fix.** A daemon that starts deletes empty runs. A task that finds any other damage verifies all the node's runs of its partition (`LocalShuffle.dropDamagedRuns`).
Once the shuffles in place of kept runs have mapped three times the table, the next has all partitions, and is the last. Doing that at the first damage would let one changed bit cost a whole shuffle.

**Test.** `KeptRunFilesTest`, and `BetweenNightsTest.runsThatAreAllDamagedCostOnlyAFewShuffles`, which took nine shuffles for ten partitions without the fix.

**Cost.** A task that finds damage reads its partition's runs once more.
