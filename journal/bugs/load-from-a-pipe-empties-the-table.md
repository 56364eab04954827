# A load from a pipe replaced the table with no rows

**How it showed.** `carpool load --format text logs feed`, with a named pipe, printed `replaced logs: 0 rows`.

**Cause.** A pipe has the length 0, and was passed over as an empty file.

**Fix.** `Listing` refuses a local file of length 0 unless it is a regular file with nothing in it, and refuses the names of file descriptors. A table
is not replaced if the path gave no file at all.

**Test.** `ExactLoadTest.aPipeIsRefused` and `BadInputTest.aPathWithoutFilesDoesNotReplaceATable`.

**Cost.** A local source is listed once more.
