# A planted link made a save delete other files

**How it showed.** Someone who could write in a save's folder put a symbolic link there, and a commit plan that named files behind it. The next save undid that "commit", and deleted them.
A link in the place of the lock was worse: every folder behind it passed for a dead commit, and was deleted.

**Cause.** The commit checked the names in a plan, but not what they led to, nor who had written the plan.

**Fix.** Each rename of a plan opens its folders one by one from the lock's folder, without following links, and renames between the open folders (`CommitFiles.moveWithin`).
A link is neither a lock nor a holder, and a heartbeat is not written through one. A holder that belongs to another user is not taken over.

**Attempts.** A check of the plan before it is followed is not enough, since its own undo can put a link in place. That check stays only to refuse early and clearly.

**Test.** `PlantedCommitTest`.

**Cost.** A save into a partition folder that is a symbolic link is refused. After one user's save is killed, another user cannot save there until the first has saved again or removed the lock.
The deletion of a commit's own folder still goes by its path, so someone who swaps that folder for a link in that instant is not stopped.
