# One query of a notebook read two versions of a table that someone else was changing

**How it showed.** One notebook repeated `INSERT OVERWRITE t VALUES (i)`. Another asked for `SELECT v FROM t UNION ALL SELECT v FROM t`, and got 56 and 57.

**Found by.** A tester, who ran queries beside a writer through Spark Connect.

**Cause.** `Tables.upToDate` read the catalog anew for each scan in the plan, so a commit could fall between two of them.

**Fix.** It reads the catalog once for the whole plan.

**Test.** `TablesTest`.

**Cost.** None.
