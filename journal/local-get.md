# A local `get` that is all or nothing

**The problem.** `get` wrote a hidden draft and renamed it, which is one step only if the folder is new. Into a folder that existed, it deleted
the earlier parts and then moved the new ones in, one by one. A kill in between left some of the rows, and nothing showed it. Nothing was synced,
so a power loss after exit status 0 could leave empty files. It also followed a subfolder that was a link, and deleted the parts it found there.
`reference` shares the code.

The user's other files in the folder must stay, so the folder cannot simply be replaced.

| Option | Why not, or when |
|---|---|
| Rename the old folder aside, then the new one into place | A kill between the two leaves no folder, and the user's files under a hidden name. |
| A marker file such as `_SUCCESS` | Readers of `part-*` do not look at it. |
| Refuse a folder that exists | Breaks every nightly script that fetches to the same place. |
| **Exchange two folders** with `renameat2(RENAME_EXCHANGE)` | Used where it works. The user's files are hard-linked into the new folder, which gets the old one's owner and permissions. Java 17 has no call for it, so it goes through JNA. |
| **Switch one symbolic link** that all the part names lead through | Used otherwise: the folder is a mount point or the working folder, holds subfolders of the user's, or is on NFS. |

The exchange comes first because a kill leaves nothing to tidy in the folder. A kill during the switch leaves links. The files that can be opened
are then exactly one output, but a name that only the other output has is a link that leads nowhere, until the next `get` finishes the switch.
Where the file system has no links at all, `get` refuses a folder that exists.

A shell that is in the folder while another process exchanges it stays in the old one, and must `cd` again.

**Which files are the earlier output's** is recorded in `.carpool-files`, which is replaced in the same step as the parts (`OutputList`). It has only names, so
`diff -r` still finds two equal outputs equal.

`KilledGetTest` has `strace` kill the process at each rename and each unlink in turn, for both ways, and reads the order of the syncs from the trace.
It cannot show a real power loss.
