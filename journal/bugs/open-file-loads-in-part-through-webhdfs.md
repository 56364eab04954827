# Through WebHDFS, a file that was still being written loaded in part

**Found by:** a review of the limits that the guides state.

**How it showed.** The guide said that WebHDFS loads an open file at the old length that the name node lists.

**Cause.** WebHDFS has no call that says whether a file is closed.

**Fix.** The loader asks for each file's checksum, which HDFS refuses for a file that is under construction.

**Test.** `TablesTest.aFileThatIsStillOpenInHdfsIsRefused`. It was seen to fail with 0.4.0, whose load of the open file through WebHDFS ended with status 0.

**Cost.** Each load through WebHDFS makes one more request for each file of its source.
