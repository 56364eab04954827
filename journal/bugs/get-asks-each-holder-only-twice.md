# `get` asked each holder only twice

**Found by.** Reading the code, in the testing of the store.

**How it showed.** It was not seen on a pool. A download failed if both holders of a file were out of reach for about a second, as in a brief cut of the client's network.

**Cause.** Commands had a retry of their own, which asked once more after half a second.

**Fix.** They share the loop that programs use, and ask for 30 s while any holder is silent. They still fail at once if every holder denies having the file.

**Test.** `CommandDownloadTest.holdersThatAreBothAwayForAFewTriesAreWaitedFor`.

**Cost.** A command whose file has no holder up fails 30 s later.
