# Dropping a table of the lake's cache broke a notebook's cached frame

**Found by** testing of the clients and connectors.

**How it showed.** A notebook called `cache()` on a frame of a listed table, and the cache's table was dropped before the first action. Every action on that frame then failed with "no intact copy", and so did the same query in other sessions.

**Cause.** Spark keeps a cached frame's plan, which names the copy's chunks. The nodes keep dropped chunks for running jobs, but not for an idle server. A plan went back to the files only if those had changed.

**Fix.** In a server, `FileTables.changesTo` also counts a copy that has left the catalog, so its files are read in place. That holds for the copies of unlisted files too.

**Test.** `UnusedStagesTest.aNotebookReadsTheFilesOnceTheirCopiesHaveBeenDropped`. Its program was seen to fail without the fix.

**Cost.** A look at the catalog for each copy that a notebook's action reads. After a drop, such a plan's first shuffle is not coded.
