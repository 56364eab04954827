# A split window gave its rows in another order than Spark does

**Found by** the testing of SQL jobs and programs against stock Spark.

**How it showed.** A program sorted six million rows and numbered them with a window. `collect()` gave blocks of them in the order 3, 9, 1, 4 and so on, where Spark gives them in order.
So did a `collect_list` after a window with a hot key.

**Cause.** A hot key's ranges were dealt to the partitions in turn. `AskedLayouts` protects only an order that the query asks for above the window, and many programs rely on the window's own.

**Fix.** A key's ranges go to the same partitions as before, but in ascending order (`WindowRanges.partitionOfEach`). Reading the partitions in turn then gives each key's rows in the window's order.
A window whose frames all span the whole partition was not sorted at all once it was split, and now is. Plans of earlier revisions replay as they ran.

Leaving the window whole wherever its order can be seen was the other choice. Every `collect()` and every output file can see it, so few windows would still have been split.
A first attempt gave Spark's own partitioning a computed expression. Spark then no longer knew that a range's rows are together, and shuffled them again. `ByList` declares it.

**Test.** `SplitWindowsTest.aKeysRowsStayInTheWindowsOrder`.
The test was seen to fail with the fix undone.

**Cost.** A key that fills all partitions now has about four consecutive ranges in each. If the window's order follows the table's, a chunk's rows go to fewer owners, so its shuffle codes less well.
A ranking of the night's log by its event id sent 5.6 MB, where 0.4.0 sent 3.4 MB and no coding would send 12.0. That is one run of each, on six nodes at r=3 with a lowered threshold. Both stayed within 4% of their computed loads.
