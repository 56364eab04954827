# Open: an LZ4 or Snappy file that is cut after a block and a line loads in part

**Found by** a review of the limits that the guides state.

**State.** Open, with [a script](../../known-bugs/snappy-file-that-is-cut-after-a-line-loads-in-part/README.md). It is what [the fix for cuts within a line](cut-lz4-or-snappy-file-loads-in-part.md) does not cover, and that page says why no reader can tell.
