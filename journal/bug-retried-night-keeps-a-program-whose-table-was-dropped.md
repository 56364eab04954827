# Open: A retry of a night keeps a complete program whose input table has been dropped

**How it shows.** A program copies a table, and another job of its night fails. The table is dropped, and the night is run again. It exits with 0, and the program's output still has the dropped rows.

**Cause.** `SinceCompletion` compares the rows of the tables that the program read, and takes a missing table for one that the program dropped itself.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** If you drop rows or a table between a failed night and its retry, a kept program's output may still hold them. Retry with `--again`.

**Test.** `known-bugs/run retried-night-keeps-a-program-whose-table-was-dropped` is expected to fail. [Its folder](../known-bugs/retried-night-keeps-a-program-whose-table-was-dropped/README.md) has the full description.
