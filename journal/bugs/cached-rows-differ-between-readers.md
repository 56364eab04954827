# A cached frame changed when its parent was uncached

**How it showed.** A frame of random ids had other ids after `unpersist()` of the frame that it came from, or `dropTempView()` of its source.

**Cause.** Spark plans a dependent cache again unless its buffers are loaded, and here they never are.

**Fix.** `CachedFrames.install` has Spark take a frame that has a stage for loaded.

**What was tried or rejected.** Filling in the builder's fields was rejected: Spark then takes the frame's size from its empty buffers, and broadcasts it.

**Test.** `StockProgramsTest`, with `caches.py`.

**Cost.** The parent's stage stays on the disks for as long as the frame that was made from it.
