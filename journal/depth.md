# A shuffle of twice the memory

## The problem

The night at 10M rows fits in a pod's memory many times over, and Larkspur's does not. `tools/depth` runs a job whose shuffle is twice the pod's
memory, and watches every node. [earlier-benchmarks.md](earlier-benchmarks.md#depth) has the pool and the final figures. These are all the runs, in order.

| Build | r | Seconds | Map times apart | Memory | |
|---|---|---|---|---|---|
| `8a24ac6` | 2 | 135 | 1.07x | within | |
| `4a25050` | 1 | 103 | 1.89x | within | |
| | 1 | failed | | within | Small disks of 4 GiB, where the job needs 4.9 |
| `5f4963a` | 1 | 113 | 1.68x | within | The same disks: they peaked at 3.81 |
| | 2, 2, 2, 1 | 134, 121, 126, 88 | 1.32x, 1.38x, 1.42x, 2.25x | **6 nodes over**, by up to 6% | Without a restart. Within after the first |
| `77c48ef` | 2, 2, 2, 1 | 136, 132, 126, 95 | 1.51x, 1.41x, 1.37x, 2.85x | **3 nodes over**, by up to 3% | Smaller heaps |
| `ad9996b` | 2, 2, 2, 1 | 108, 101, 93, 70 | 1.16x, 1.09x, 1.04x, 2.59x | within | Chunks read in slices; one machine replaced |

## What it found

**Memory crept past the limit, but only over several jobs.** The heap was not the cause. We had allowed 200 MB for the daemon and 400 beside the
executor's heap; a busy daemon took up to 260, and an executor 290, 440 and 590 with 1, 2 and 4 cores. The allowance now grows with the cores.
That was not enough. The process's map showed many blocks of 22 MB, the size of a chunk: to read a file into an array, the JDK gives each thread a native buffer
of that size, and keeps it. Chunks are now read a megabyte at a time.

**Two full disks failed a job that the pod had room for.** Some chunks were held only by the two small nodes, and neither could keep their map
output. Once all of a chunk's holders have said that they are full, any node now fetches the chunk and maps it.

**Wrong guess: small nodes were slow because of their disks.** Their files were on a loop device. Moving their map outputs off it changed nothing. One
of the two machines had a processor that was 1.4 times slower, by a compression loop, and we replaced it with one like the others. Carpool goes by
the number of cores, and does not measure them.

## Known limits

- **At r=1 the classes' map times are not within 25%.** The bytes are in proportion. But pulls then run during the maps, and on these machines the
  tunnels take the nodes' own cores, which seems to cost a node of one core most. We did not separate the two. The stage waits for the link anyway.
- **At r=2 little was sent until the maps had ended**, to judge by the stage's 106 s for 35 s of mapping. A group waits for all its chunks, and they lie
  all through the table. In a night other jobs fill the link meanwhile. Sending the balanced part of a group early would cost some padding; not built.
- At r=2, 265 to 640 bundles a run were repaired by pulls. In the first run that was 4% of the bytes. We did not find out where their frames were dropped.
- Without multicast, a forced r=2 sends each frame twice, so it measures twice its computed load.
- A node that runs the driver needs 2.5 GiB. Larger nodes are elected first, but nothing stops a small one.
