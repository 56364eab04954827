# A save to a path that the nodes do not share lived on one disk

**How it showed.** Each machine had its own disk at one path. After the driver's node was lost, the next night appended on another and counted half of the rows, with status 0.

**Cause.** Nothing checked that other machines see a `file:` path.

**Fix.** Before a save writes any file, every node that is up looks for its staging folder (`SharedFolders`). The save is refused if one misses it, or if no second machine answers within two minutes. A DataFrame that is saved whole within the working folder is allowed with a note.

**Test.** `SharedFoldersTest`, `StoreTest` and `LocalSavesTest`.

**Cost.** A new request between nodes, and one call to each node for each local save in a pool of several machines. A silent node adds 2 s. A folder that only some nodes mount is refused.
