# An LZ4 or Snappy file that was cut between two blocks loaded in part

**Found by:** a review of the limits that the guides state.

**How it showed.** The first block of such a file loaded with no error, and half of a line became its last row.

**Cause.** These formats have no count of blocks and no end mark.

**Fix.** A text or CSV file in one of them is refused if it ends in the middle of a line. Hadoop and Spark end every line that they write. Half of a JSON record was already refused.

**Test.** `ExactLoadTest.aFileThatWasCutBetweenTwoBlocksInMidLineIsRefused`. The failure was seen without the fix.

**What cannot be fixed.** If a block ends with a line, the cut file has exactly the bytes that Hadoop writes for the shorter text. No reader can tell the two apart.

**Cost.** Such files are unpacked once more. A whole one without a last line break must be unpacked first.
