# Open: `get` of a streaming job deletes Hadoop's parts from a folder that it never wrote

**How it shows.** A folder has `part-00007` from an earlier Hadoop job. `get` of a streaming job with one part deletes it.

**Cause.** Without its hidden list, `get` takes files with exactly its own names for an earlier output, and Hadoop's text parts have the same names.

**State.** Open. [An earlier fix](bug-get-deletes-users-files-named-part.md) spares every other file, but not those with exactly Carpool's names.

**For users.** `get` of a streaming job, into a folder that no `get` has listed, replaces Hadoop's `part-00000` files there. Use a new folder.

**Test.** `known-bugs/run get-replaces-hadoops-parts-in-an-unlisted-folder` is expected to fail. [Its folder](../known-bugs/get-replaces-hadoops-parts-in-an-unlisted-folder/README.md) has the full description.
