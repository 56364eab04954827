# A sync with a corrected option kept the rows that were misread

**Found by** testing of a week of ordinary nights, from the guides alone.

**How it showed.** After a sync with `dateFormat=MM/dd/yyyy`, the same command with `dd/MM/yyyy` said "nothing to sync". A day that was loaded by hand without the usual `timeZone` and `nullValue` was misread without a word, and never mended.

**Cause.** A table knew a file by its name, folders and content, and not by how it was read.

**Fix.** `ReadOptions` compares a command's options with those that each segment records. A sync replaces the slices that were read otherwise. A load that lists no files now records its options too, and one of an earlier release that has none is read again once.
Some options change values silently if they are left out. If earlier loads had one and the command has not, the new files are read both ways, and the load is refused if any value differs.

| For an option that is left out | Why not |
|---|---|
| Reusing it | A sync would then not give the rows of a fresh load with the same command, and depots may differ |
| Always asking | One day that needed `nullValue=n/a` would fail every later night |

**Test.** `RememberedOptionsTest.aSyncReadsFilesAgainThatOtherOptionsHaveRead`, `aSyncReadsFilesAgainWhoseOptionsNoRecordHas` and `aForgottenOptionIsAskedForIfItChangesAValue`. Each fails on 0.6.0.

**Cost.** Two more passes over the new files, only where such an option is left out. An append still passes over a file that the table has had, whatever its options.
