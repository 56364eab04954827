# A copy of a pool's folder ran on the original's data

**How it showed.** After `cp -a pool copy`, `carpool --dir copy up` and a `drop` there deleted the original's table.

**Cause.** `pool.json` and `crews.json` name folders by absolute paths, and nothing compared those with the folder that they were read from.

**Fix.** The pool's folder records its own path (`PoolHome`), and each node's label records the pool folder that started it. `up`, `node`, `add` and `replace` refuse to start nodes from a copy,
or from a folder that was moved away from its nodes, and say what to do. For a folder from an earlier release the path is inferred from `nodes/NAME`. `down` in
a copy no longer kills the original's processes. A copy still serves as a client.

**Tests.** `LocalPoolTest.aCopiedOrMovedFolderStartsNoNodes`, and the two tests after it.

**Not chosen.** Resolving the paths against the copy would give two pools with one id, one secret and the same addresses.

**Cost.** A pool's folder that holds its nodes' folders can move only if a link stays at the old path.
