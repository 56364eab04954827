# Open: A notebook's server keeps a copy of every version of a file that it has read

**How it shows.** A notebook reads files that keep changing. Each version is loaded as another `_files_…` table, and none is dropped.

**Cause.** `FileTables.dropUnused` runs only when a program ends well, and drops only the tables that this run did not use.

**State.** Open. A session's cached or recent stages may still read an earlier version, and nothing counts those readers.

**For users.** Stop the server, and `carpool drop` the `_files_…` tables.

**Test.** `known-bugs/run notebook-keeps-every-version-of-a-file` is expected to fail.
