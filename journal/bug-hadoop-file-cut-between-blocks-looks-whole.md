# Open: A file in Hadoop's LZ4 or Snappy format that is cut between two blocks loads as a shorter file

**How it shows.** A `.snappy` file has two blocks of lines. Its copy ends exactly after the first, and `load` stores half of the lines with status 0.

**Cause.** Hadoop's format is a series of independent blocks, with no count, total length, checksum or end mark. The same holds for `.lz4`.

**State.** Open, and no fix is possible from the file alone. The cut file has exactly the bytes that Hadoop writes for the shorter text, so a reader that refused
it would refuse that sound file too. The script checks this identity. A full last block proves nothing, since writers end a block at any write that does not fit, or when they finish.
Nor does a missing last line break, which sound files may lack and cut ones may have. A cut anywhere else [is refused](bug-unreadable-compressed-files-load-as-no-rows.md).
An uncompressed file that is cut between two lines is in the same position.

**For users.** Prefer gzip, bzip2 or zstd, whose streams mark their end, or compare the files' sizes with the writer's.

**Test.** `known-bugs/run hadoop-file-cut-between-blocks-looks-whole` is expected to fail. [Its folder](../known-bugs/hadoop-file-cut-between-blocks-looks-whole/README.md) has the full description.
