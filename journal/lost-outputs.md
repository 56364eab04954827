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

## The leader watches too

The client's check left three gaps. Nobody checked a detached night. `status` named no lost output. And a job that needed one idled for 90 s before its driver even asked why.
So the first two options above have now been built as well, and all four users share one question to the holders (`OutputAudit`).

- **The leader looks every 2 s** (`OutputWatch`). Comparing the manifests with the live members costs no call, so holders are asked only about a suspect output, and about all of an open night's every 30 s.
  If every holder denies having a file, the job runs again at once. If a holder is down, that waits 4 s more, and not in a driver's first 20 s, when the pool's nodes may still be starting.
- **The last job's commit checks the others,** and does not fail for their loss. It only sets `missingOutput` in their records, which keeps the night `running`. Two pods may each commit a last job and skip this, so the leader asks once more when a night has ended.
- **`status` asks the holders itself.** A list that the leader publishes would cost less, but would be stale just when the driver has gone with the lost nodes.

`missingOutput` is a field, and not one more state of `Recomputation`, which we tried first on paper. As a state it would have replaced `DIFFERED` or `CANCELLED`, and the job would have run again and again.

| Which outputs are made again unasked | |
|---|---|
| All that the journal lists | No. A pod that is away for a minute would put months of old jobs in front of tonight's. |
| **Those of open nights, those that a job needs, and plain SQL of the last night** | Chosen. A night that has succeeded is never marked, since the next command without an id would then pass for its retry. |

**Programs.** Nearly every output of a program is also a write to a table or a path, so allowing only those without writes would have allowed none. So a restartable program is replayed as its
reference is, with its writes left out ([why](bugs/remade-program-overwrites-rows-added-since.md)). What the program printed may differ, so only its parts are compared.

## Which outputs are made again

The pool makes a lost output again as soon as it notices, if its night is unfinished or a job needs it. It does the same for the SQL jobs of the last night that was submitted. For any other, run its job with `--again`.
The job stays `complete` all the while, and also if that run fails or you cancel it. Its `logs` show the run.

A new output replaces the lost one only if it has the same bytes. So these are not run again, and a job that needs their output fails and says why:

- A job that is not deterministic, or whose tables have changed.
- A program that is not `restartable`. Nor is a script that has written, or a program that has [written outside the pool's tables](bugs/remade-program-deletes-and-does-not-write-again.md).

A night does not succeed while one of its outputs is missing, even if it is detached. `history` shows it as `running` meanwhile. If the output cannot be made again, the pool waits a minute for a node to return, and then the night fails.
