# Stage files are a cache

A stage's files are deleted when its last job completes. Any other stage that no running job uses is kept for a day, in case its job is started again,
and is evicted sooner only when a node needs the room. No answer depends on a deletion: a stage's [name](fingerprints.md) rules out stale rows.

- **`StageRetention` has the rules.** The classes below only carry them out.
- **The driver says which stages are in use** (`UnusedStages`): every ten seconds, and at once when a stage that is kept goes out of use.
- **Each node evicts by itself** (`StageCache`), the oldest stage first. `Disk` asks it to when a reservation does not fit, when spills overfill the budget, and
  when the file system has under four reserves left (at most 1 GB, and [less on a small one](bugs/small-file-system-keeps-no-maps.md)), since other nodes may share that. So a load or a repair never waits for a driver.
- **The time of last use is that of the stage's folder**, so it outlasts daemons and drivers. Nothing expires while a driver resumes an earlier driver's job.
- **A node remembers its evictions** in a small file, and tells the next attempt at the stage. That attempt forgets the accepted checksums, so that a random mapper may
  give other rows, and writes a note for the report. Once a minute the driver also forgets the checksums of the stages that no node has.

## Options that were rejected

| Option | Why not |
|---|---|
| List the stages to keep in the jobs' records, as before | A job that is lost with its driver has listed none. A record is also replaced by the next submission of its name, such as the next date's. |
| Let the driver evict when a disk is full | A load or a repair would fail first, and a pod may have no driver. |
| Evict a stage on all nodes at once | The other nodes' replicas still spare most of the maps. |

The cost is that what nobody will use again, such as a lost try's results, also stays for a day if no disk needs the room.
