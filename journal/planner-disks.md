# Counting disks and network cards

## The problem

[The planner](planner.md) knew only the link and the cores. Coding spends more than cores: every copy of a map output is scanned for, written, and read
again to be sent or cancelled. A rough count said that Larkspur's disks would be as busy as its link, so a plan that ignored them could not be trusted.

## Spills

The night ran at 10M rows (seed 1) on four nodes of two cores, at r=2, twice: with ample memory, and with 18 MB for each task
(`-Xmx2300m -Dspark.memory.fraction=0.018`). That is 14 bytes for each row of the largest table in a partition, which is what Larkspur's tasks would have.
The figures are Spark's own task metrics from each pool's second night. The host was busy, so the times are threads' processor time. Each ran once.

| | Ample memory | Starved |
|---|--:|--:|
| Reducers' spills: on disk, and in memory | 0 | 3,538 MB, 30,296 MB |
| Mappers' spills (jobs 09 and 23) | 0 | 762 MB |
| Tasks' processor time, without those two map stages | 283 s | 361 s |

So a spill costs one processor second for 45 MB, and the mean job spills 0.65 bytes for each byte that it reads. Each job's own figure is in
[the sizes](../benchmarks/sizes/night.toml). Mappers' spills are not counted, because they depend on the size of a chunk.
