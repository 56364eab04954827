# Open: The functions of two notebooks share their working folder

**Found by** the testing of clients and connectors.

**How it shows.** One session's UDF reads a file that another session's UDF has left at the same relative path. Stock Spark Connect gives each its own.

**Cause.** A function's working folder is that of its workspace, and only a session that has added files has a workspace of its own.

**An attempt.** Naming the workspace after the session in `Shipper`, for every session of a notebook server, gave Spark's answer. It was built on another change to workspaces, which was dropped, and it has not been tried without that.

**State.** Open, with [a script](../../known-bugs/notebook-sessions-share-their-working-folder/README.md).
