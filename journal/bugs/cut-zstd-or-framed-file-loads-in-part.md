# A zstd file, or an LZ4 or Snappy file in frames, loaded in part if it was cut

**Found by** loading a file of two parts in each compression, as text, CSV and JSON, cut at each of its bytes.

**How it showed.** A zstd file of two frames loaded with no error wherever its second frame was cut, and half of a line could become a row. `pzstd`, `cat` and writers that end a frame after each batch make such files. A file from the `lz4` or `snzip` command loaded in part if it stopped just after the header of a block that is stored uncompressed. Programs read the same rows.

**Cause.** zstd-jni accepts the end of a file if any frame ended within its last read, of up to 128 KB. Commons Compress reports the end when a block gives no bytes, as an empty block in the middle of a Snappy file also does.

**Fix.** `WholeFrames` gives zstd-jni the file's last byte by itself, so that byte must end a frame. It asks Commons Compress once more at the end, which makes it go on or fail. The readers of gzip, deflate, bzip2 and Hadoop's blocks already failed at every such cut. [Some cuts leave a whole file](snappy-file-that-is-cut-after-a-line-loads-in-part.md).

**Test.** `CutFilesTest` cuts a file of each kind at every byte. Its cases for these three kinds, and `ExactLoadTest.aZstdFileThatWasCutInItsSecondFrameIsRefused`, were seen to fail without the fix.

**Cost.** A program fails on a cut file from which it got some rows. A lost chunk cannot be rebuilt from such a file.
