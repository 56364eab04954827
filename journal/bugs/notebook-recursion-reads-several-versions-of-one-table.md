# A notebook's `WITH RECURSIVE` read another version of a table at each level

**How it showed.** One notebook kept overwriting a table of links. Another followed them with `WITH RECURSIVE`, and got a path made of links from three versions of the table.

**Found by.** A tester, who ran recursive queries beside a writer through Spark Connect.

**Cause.** Spark plans each level as a query of its own, and planning brings a notebook's tables up to date.

**Fix.** `Recursion` gives each level copies of the query's snapshots. A copy does not follow its table's later changes. A first attempt lost the mark by which Spark knows that a plan has been analyzed, and the analyzer then refused a nondeterministic Python function. The mark is now kept.

**Test.** `ComputedOnceTest`.

**Cost.** One more snapshot of each table is made in the driver's memory for each level.
