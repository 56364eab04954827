# Confirming one file let another one double its rows

**Found by:** reading the rules of appends.

**How it showed.** Oslo compacted a day. An append of Rome, or of one late file, was refused and rightly given `--confirm-new`. The next append of Oslo then added the compacted file unasked.

**Cause.** A confirmation marked every lost file of the partition as settled, although the user had vouched only for the files that were named.

**Fix.** A lost file is settled only if its folder has no other file that is new to the table (`MissingFiles.withoutOtherSuccessors`).

**Test.** `SafeAppendTest.confirmingSomeFilesDoesNotClearAnotherThatReplacedALostOne`. The failure was seen without the fix.

**Cost.** While such a file lies there, each append to that partition asks again. That includes a file which a glob always leaves out.
