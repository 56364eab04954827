# An append doubled the files that a program had read through a link

**Found by:** testing of the fixes to loading.

**How it showed.** A program saved `latest`, a link to `monday`. An append of `monday` added the rows again.

**Cause.** The folder was known only as it was spelled.

**Fix.** Both the save and the append also hash the folder that links lead to. [A checkpoint](append-doubles-what-a-program-checkpointed.md) hid the folder too.

**Test.** `SafeAppendTest.aFolderThatAProgramReadIsKnownThroughALink`. It was seen to fail without the fix.

**Cost.** Links are resolved for each local file.
