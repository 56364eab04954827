# Some compressed files were loaded as no rows, or as part of their rows

**How it showed.** A file from the `lz4` command gave no rows. A `.snappy` file that was cut short gave the rows before the cut. A damaged bzip2 block
was skipped, and an `.xz` file became lines of raw bytes.

**Cause.** Hadoop's streams take a short block for the end of the file, or skip all that is not a block. Nothing looked at a file that no codec knew.

**Fix.** `BlockStream` reads Hadoop's format for LZ4 and Snappy strictly, and the frame formats too. `Bzip2Blocks` checks a file's block checksums
against the one at its end. Programs use the same codecs. `TextFile` refuses archives and other compressed data by signature and ending. A plan that
was recorded before this is still read with Hadoop's streams, so that it gives its bytes.

**Test.** `ExactLoadTest.aCompressedFileIsReadWholeOrRefused`.

**Cost.** The first split of a bzip2 file reads all of it once, without unpacking it. A program fails on a damaged file from which stock Spark would
give some rows. A recorded plan has one more reader option. Hadoop's block format has no checksum, so a file that is cut exactly between two blocks
still looks whole.
