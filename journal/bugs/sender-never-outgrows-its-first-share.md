# A sender whose round trips stayed long never outgrew its first share

**Found by** the testing of [the fix for slow links](slow-link-repeats-frames-beyond-the-load.md), which caused it. It was read in the code, and not seen on a pool.

**How it showed.** With round trips of over 60 ms, a sender in a pod of 15 kept only 12 kB in flight, however much had arrived.

**Cause.** Nothing told `QueueShare` of acknowledged bytes.

**Fix.** `CongestionWindow` does.

**Test.** `CongestionWindowTest`.

**Cost.** None was measured. The figures of that fix were taken before this one.
