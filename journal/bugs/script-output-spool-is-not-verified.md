# A flipped bit in a streaming script's lines gave wrong output

**How it showed.** A bit flipped in the file that held a reducer's lines, and the job completed with a wrong sum.

**Cause.** A script's stdout was copied to a plain file and read back. Not even its length was checked. The script's shipped files were exposed in the same way.

**Fix.** The lines go through `CheckedOutput` and `CheckedInput`. The shipped files are verified when the script has ended, before any of its lines is used
(`UnpackedFiles`). A script may still rewrite or delete them, which their modification times show. A file that is only shorter, or differs in one byte, always counts as damaged.

**Tests.** `DamagedScratchTest.aStreamingJobGivesTheRightLines` and `ScratchFilesTest`.

**Cost.** Each run reads its shipped files once more. A script that truncates one of them, or changes a single byte of one in place, now fails.
