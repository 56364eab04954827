# A night does not succeed while one of its outputs is lost

**The problem.** Both partners of a mirrored pair write the two copies of a large part. When both were killed after a job had completed, `run` still exited with 0 forty seconds later,
and `get` failed. That is two lost nodes, and so beyond P2, but the night must not be reported as a success.

| Option | Result |
|---|---|
| The leader watches the outputs of every open night | Not built. It would repair sooner, and cover detached nights. But it needs a grace period for nodes that restart, and a loss within that period still needs a check at the end. |
| The last job's commit checks the others | Not built. Jobs of several pods can each be the last, and a sound job would fail for another's loss. |
| **The waiting client asks the holders before it exits** | Chosen. It is the one that reports the success, and it sees what a `get` from that machine would see. |

`OutputCheck` makes one call to each live holder, which answers from its list of blobs and reads none. It returns as soon as each file has one confirmation, so a paused node costs nothing.
A lost output is made again by the same `Recomputation` that serves a job which needs it, and so only if the bytes will be the same. Otherwise the client waits a minute for a holder to return,
records the loss, and fails. A holder that is a live member but does not answer causes no recomputation, since the client may be the one that is cut off.

The loss is recorded so that `history` shows the night as failed, and so that the same command without an id is not taken for the run after a success.

**What is left.** Nobody waits for a detached night, so nobody checks it. Its command can be given again with the same `--run-id` and without `--detach`.
