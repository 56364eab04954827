# A glob loaded the files in hidden folders

**How it showed.** `'scans/*'` took the copies in `_temporary` and `.staging` too, so rows were doubled.

**Cause.** Only the names below a match were checked, and Spark was given the pattern.

**Fix.** `Listing` expands the glob, and leaves out each match in which a wildcard stood for a hidden name or that lies inside another match. Spark is given the list.

**Tests.** `LoadedFilesTest.aWildcardStandsForNoHiddenName`.

**Cost.** None.
