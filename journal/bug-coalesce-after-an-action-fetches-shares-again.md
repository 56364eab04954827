# Open: A program that coalesces a shuffle after an action has read it fetches its rows more than once

**How it shows.** A second action coalesces a shuffle that the first has already placed. Its tasks pull the rows twice or more, where the computed load allows for once: on eight nodes 4.7 MB are sent for a computed 3.1. The answer is right.

**Cause.** This is what is left of [an earlier bug](bug-coalesce-sends-the-shuffle-again.md). Destinations are chosen from the readers that are known when a stage starts. A later reader must fetch, and a share travels whole although its partitions belong to different tasks.

**What was tried.** Caches no longer have merged shares, so coalescing a cached DataFrame sends each row once more and no oftener. For other shuffles two ways were considered and not built. Running all the tasks on one node would give it the whole shuffle. Serving single partitions out of a share needs checksums by partition.

**For users.** Coalesce before the first action, or cache the DataFrame.

**Test.** `known-bugs/run coalesce-after-an-action-fetches-shares-again` is expected to fail. [Its folder](../known-bugs/coalesce-after-an-action-fetches-shares-again/README.md) has the full description.
