# A statement with several INSERTs committed chunks that no node had

**How it showed.** While a statement's second `INSERT` ran, the holders of the first one's chunks lost their disks, one after the other. The statement committed. Its `INSERT OVERWRITE` replaced an intact table with one that could not be read.

**Found by.** A tester, and a review of the code.

**Cause.** Each `INSERT` had its copies confirmed when it ended, but nothing asked the holders again at the joint commit, which may be hours later.

**Fix.** `JointCommit` has the holders claim and verify all the statement's chunks, makes up lost copies, and commits the chunks with their latest holders. If one has no copy left, the statement fails and its tables stay as they were.

**Test.** `ExpiredSessionTest.noInsertOfAStatementIsMadeIfTheChunksOfOneAreLost`.

**Cost.** The holders read the statement's chunks once more.
