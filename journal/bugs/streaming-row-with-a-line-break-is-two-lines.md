# A row with a line break reached a mapper as two lines

**How it showed.** A mapper counted three parcels in a table of two. A tab in a value moved the later columns along.

**Cause.** Values were joined by tabs as they were.

**Fix.** `Lines.field` fails the job, and names the column, for a line break, a tab among several columns, or the string `\N`. Lines of text tables pass byte for byte, also where partition folders give the table more columns. At first a tab in such a line failed the job.

**What was tried or rejected.** Escaping was rejected. To be unambiguous it must double every backslash, which would silently change what today's mappers get from paths and JSON.

**Test.** `StreamTest.aValueThatTheMapperWouldMisreadFailsTheJob` and `linesOfTextInPartitionFoldersKeepTheirTabs`.

**Cost.** Such a job fails until an SQL job cleans its input. Each value is scanned once more.
