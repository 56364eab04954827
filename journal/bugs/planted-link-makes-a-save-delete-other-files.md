# A planted link made a save delete other files

**How it showed.** Someone who could write in a save's folder put a symbolic link there, and a commit plan that named files behind it. The next save undid that "commit", and deleted them.
A link in the place of the lock was worse: every folder behind it passed for a dead commit, and was deleted.

**Cause.** The commit checked the names in a plan, but not what they led to, nor who had written the plan.

**Fix.** Each rename of a plan opens its folders one by one from the lock's folder, without following links, and renames between the open folders (`LinkFreeFiles`).
A link is neither a lock nor a holder, and a heartbeat is not written through one. A holder that belongs to another user is not taken over.

**Attempts.** A check of the plan before it is followed is not enough, since its own undo can put a link in place. That check stays only to refuse early and clearly.

**Holes in the first fix.**

- A save still wrote, moved and deleted the files of its own folders by their paths. Someone who swapped such a folder for a link had it delete files behind the link. Now those steps go through open folders too.
- The renames began by opening the folder that holds the lock, so a save failed where it may write but not list, as in a drop box. That folder is no longer opened, and its locks are then looked up by name.

**Test.** `PlantedCommitTest`, which also makes that swap at each step of a save, and `RestrictedFolderTest`.

**Cost.** A save into a partition folder that is a symbolic link is refused. After one user's save is killed, another user cannot save there until the first has saved again or removed the lock.
