# The store and the daemon

Numbers are single runs on loopback, on a 32-core machine whose load average was 50 to 115. Figures
for each CPU second are steadier than those for each second.

## Collecting garbage without losing a commit

A blob is stored long before anything refers to it: a load or a night can take hours. These options
were argued, not measured.

| Rule | Why not |
|---|---|
| Unreferenced and older than some age | Too short for a slow load, or too long for a failed one's disk |
| Not touched since the oldest lease or unfinished job began | Compares a file's time on one machine with a start time from another |
| **Mark with the writers, wait for them to end** | Chosen: no clocks are compared, and nothing more is kept on disk |

A node lists its blobs, then reads the leases and unfinished jobs, then the references. It marks an
unreferenced blob with those writers, and deletes it when all have ended and there is still no
reference. `Collector` has the argument, and `CollectorTest` plays each of these races:

- *Somebody is promised the blob after the node looked.* Every keep, copy or upload gives the blob a
  new version, and only the version that was marked can be deleted.
- *A failed load during a night.* A blob that only loads have claimed, and that was never seen
  referenced, waits for leases alone.
- *A table is replaced under a job.* Its chunks wait for the jobs that were unfinished then.
- *An unlisted copy is the last.* It goes only when every listed holder has just verified its own.
- *The wrong ZooKeeper.* If the pool knows no file at all, blobs found at start wait 30 minutes.

A lease alone is not enough: a paused loader loses it, its chunks go, and it wakes to commit. So the
commit is one ZooKeeper write with a check on the lease (`DurabilityTest`). A loader that finds its chunks gone [stores them again](bugs/save-fails-if-its-session-ends-just-before-its-commit.md).

## Replacing a holder

A gone holder is struck from a list only when another has taken its place and the copies verified in
that same repair would survive one more failure. Otherwise the list just grows. A node that is out
of the membership but answers calls is not gone, as long as it has its copies or is fetching them.

Killing the leader of five nodes, which held 31 chunks of a table at r=2: another node led after
5.6 s, and all 31 had a new holder after 16.3 s. Ten of those seconds are deliberate.

That leader returned, was told by the
catalog that it held nothing, and deleted its 31 copies. Now it would take them back: see [changing-pool.md](changing-pool.md).

A holder that is up, has lost a copy and cannot store it again [finds its own replacement](bugs/copies-on-a-failed-disk-are-never-replaced.md).

## Transfers

400 MB in 32 blobs. Bytes are by the link's meter.

| | MB/s | MB a daemon CPU second | Wire bytes / payload |
|---|---|---|---|
| Upload to two holders, by multicast | 75 to 93 | 104 to 124 | 1.011 |
| The same, daemons without C2 | 15 | 15 | 1.183 |
| Copy, in windows of 512 KB | 130 to 191 | 108 to 145 | 1.003 |

Those include the JIT's warm-up. Copying a file of 400 bytes takes two round trips and 966 bytes.

## The daemon's memory

Resident MB, three seconds after joining.

| Flags | Plain | With ZooKeeper |
|---|---|---|
| Serial collector, 16 MB young | 127 | 153 |
| 8 MB young | 130 | 147 |
| `MALLOC_ARENA_MAX=2` | 144 | 149 |
| C2 alone | 119 | 142 |
| **`TrimNativeHeapInterval`** | **107** | **130** |
| That, and C1 alone | 102 | 123 |

We guessed the heap, then malloc's arenas. It was memory that the JVM had freed and malloc had
kept. Right after a load a plain daemon has about 130 MB, and a keeper 150 to 165. One that
had only rejoined that pool had 114.

## Spark's start

One local session and one query, on two processors, twice each:

| | Seconds | User CPU seconds |
|---|---|---|
| No class archive | 9.7, 11.0 | 18.0, 18.0 |
| With one | 4.8, 5.4 | 10.4, 11.0 |

Recording it took 23.5 s and 140 MB, and it is valid for one build's jars only. Every build
makes it unless `CARPOOL_ARCHIVE=0`, and `Jvm` uses it if it is there. Compare
timings only between builds that are alike in this. Its effect on a night was not measured.

## Fuzzing

`StoreFuzzTest` with `-Dcarpool.fuzz.inputs=1000000` took 30 s and found nothing: every mutated
request was answered or refused, and none allocated 4 MB.

## A folder from an earlier release

A node keeps the files of such a folder that the catalog does not list, since they may be [a newer catalog's](bugs/upgrade-onto-an-older-backup-empties-unstamped-data-disks.md) or another pool's. Its log and `doctor` say so.
To have them collected, delete `unknown-blobs` in that folder and restart the node.
