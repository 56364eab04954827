# `get` left the folders of an earlier output

**How it showed.** A program wrote three targets one night and two the next. The third folder stayed among the second night's output.

**Cause.** Every folder that the new output lacked was taken for the user's.

**Fix.** The files in the earlier list go in the same step as the rest, and so do the folders that this empties. Without a list, such a folder is refused.

**Test.** `OutputFolderTest.anEarlierOutputGoesWithItsFoldersAndChecksumsAndNothingElseDoes`, and `KilledGetTest`.

**Cost.** Such a folder from an earlier release must be removed by hand once.
