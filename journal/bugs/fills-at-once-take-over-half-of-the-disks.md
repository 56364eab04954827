# Fills that ran at once took the lake's cache over half of the disks

**Found by** testing of the clients and connectors.

**How it showed.** Four scripts that each cached another table left the cache at 38% of the disks when they ran in turn, and at 56% when they ran together.

**Cause.** A job made room once, before its fills, and counted only the committed copies and its own.

**Fix.** The claim that a job holds while it fills a partition now names the bytes that it expects. Each fill makes room for all claimed fills, and waits if they cannot all fit. A killed job's claim ends with its session. A job also evicts after its fills, because a copy can be larger than its estimate.

**Test.** `LakeCacheRoomTest`. It was seen to fail without the fix, with 240 MB cached for a limit of 210 MB.

**Cost.** Each fill reads the claims and the list of tables, which was not timed. Large fills take turns on small disks. As before, the nodes keep an evicted copy's chunks for the jobs that are running.
