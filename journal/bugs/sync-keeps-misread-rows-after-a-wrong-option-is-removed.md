# A sync kept misread rows if the correction was to remove the wrong option

**Found by** testing of [the fix for corrected options](sync-with-a-corrected-option-keeps-the-misread-rows.md).

**How it showed.** After a sync with `header=false` or `dateFormat=yyyy-dd-MM`, the same command without it said "nothing to sync".

**Cause.** That fix missed only five options when they were left out. It assumed that a file is refused or examined without any other, but a sync never looks into a file that it takes for unchanged.

**Fix.** A load records which options the user stated, and a sync that leaves one out reads those files again. The formats of times and the options for spaces are now asked for too, if the files can be read both ways and give other values.

**Test.** `RememberedOptionsTest.aSyncReadsFilesAgainOnceAWrongOptionIsRemoved` and `aForgottenFormatIsAskedForOnlyIfItReadsTheFileToo`. Both fail on 0.6.0.

**Cost.** A nightly sync must have the options that its source's files need, even if only old files need them.

**Limits.** Leaving out `mode`, `encoding` or an option for empty rows reads nothing again, since that could only refuse files which the user has already explained. For a load of an earlier release it is not known whether `header`, `sep` or the spaces were stated, so state the right value to correct those.
