# Open: A failed job that needs another job is rerun in any pod, and so maps everything again

**How it shows.** In a pool of two pods, two streaming jobs read a loaded table, and each `needs` a small job. They are posted to different pods, finish their maps, and fail in their reducers. The cause is mended, and one of them is run again at once, unchanged. The job that had run in pod 0 reuses all its maps. The one that had run in pod 1 is now posted to pod 0, and repeats all eight. Without `needs` it returns to its own pod. With 40 pods, a rerun will seldom meet its maps.

**Cause.** `Journal.submitted` in pool/src/main/java/carpool/pool/Journal.java keeps a failed job's posting only if the job is unchanged and needs nothing. Otherwise the pod is forgotten, and `Leader.demandOf` in spark/src/main/scala/carpool/spark/driver/Leader.scala has no wish for it.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** A failed job that needs another may be rerun in another pod, and map everything again. This costs only time.

**Test.** `known-bugs/run rerun-in-another-pod-maps-again` is expected to fail. [Its folder](../known-bugs/rerun-in-another-pod-maps-again/README.md) has the full description.
