# The guards on faulty disks

`tools/disk-faults` runs four real nodes, each with a system disk and two data disks. It strikes one disk of a running keeper, and then tries each guard:

1. A job, a `restart` of another keeper and a `drain` of the fourth node run at once. The job must give the right sum. Neither command may go ahead unless every chunk can be read without its node.
2. The keeper is killed, and `up` starts it on that disk. When `up` ends, every chunk must have two copies.
3. A table is loaded and dropped. The collector must delete its files and no others.
4. The keeper starts again on its own disk, which is now out of date, and the job runs again.

The script counts the copies on the disks itself.

| Disk | State | The job | `restart` | `drain` | `up` on that disk |
|---|---|---|---|---|---|
| System | Old, empty or unmounted | Right | Goes ahead safely | Safe | Catches up |
| System | Swapped with another keeper's | Right | Goes ahead safely | Safe | Names the folder's owner, and leaves the node down |
| System | Hung | Right, after 148 s | Refuses: no majority | Safe | [Waited for ever](bugs/up-waits-for-ever-on-a-hung-system-disk.md), which is fixed |
| Data | Old, empty, unmounted or swapped | Right | Goes ahead safely | Safe | Catches up |
| Data | Hung | Right, after 33 s | Refuses: a last copy | Safe | Starts without it, after 37 s |

Step 4 passed in each case. Step 3 passed in the eight cases without a hang, and was not run in the other two.

**What it does not show.** Each case ran once or twice, on tables of a few chunks. The disks are tmpfs mounts, and a file that is already open goes on working when its mount is covered or taken away.
The struck node never runs the driver, and is not the one that is drained. All system disks going back together is [another test](bugs/restored-pool-folder-empties-the-data-disks.md).
