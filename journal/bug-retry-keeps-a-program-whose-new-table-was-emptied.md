# Open: A retry keeps a program although others have emptied the table that it created or overwrote

**How it shows.** A program creates a table with ten rows, and a query that needs it fails. Someone removes those rows with `drop --before`. The retry keeps the program and exits with 0, and the query counts no rows.

**Found by.** A tester of the operator's tools.

**Cause.** The log of a program's writes says that it created or overwrote a table, but not whether it saved any rows. So a table that others have emptied looks like one that it left empty.

**State.** Open. [A table that has only the rows of others](bug-retry-keeps-a-program-whose-saved-rows-were-replaced.md) is noticed. To refuse for an empty one too would stop the retry of every night whose first program creates or clears a table for a later one that failed. The log would have to record whether a write had rows, which has not been tried.

**For users.** After you empty a table that a failed night has saved, give its retry `--forget-writes`.

**Test.** `known-bugs/run retry-keeps-a-program-whose-new-table-was-emptied` is expected to fail.
