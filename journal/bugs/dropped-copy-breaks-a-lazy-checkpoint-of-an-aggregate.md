# A dropped copy of files breaks a notebook's lazy checkpoint of an aggregate

**Found by** testing of [the fix for cached frames](dropped-lake-cache-breaks-a-notebooks-cached-frame.md), which does not reach a stage that has already been handed to the driver.

**State.** Open, with [a script](../../known-bugs/dropped-copy-breaks-a-lazy-checkpoint-of-an-aggregate/README.md). No fix has been tried. The server could hold a lease until such a checkpoint has run, but an idle notebook would then keep all dropped data on the disks.
