# Open: A restarted program maps its earlier steps again, because their outputs were deleted with their variables

**How it shows.** A restartable script runs a `reduceByKey` and collects it, without keeping the RDD in a variable, as any step in a function does. It goes on to other steps, and garbage is collected. Its process is then killed, and the pool starts it again. All 8 maps of that step run again. A shuffle whose RDD was still in a variable runs none. The later a long program is struck, the more of its work it repeats.

**Cause.** `Shipped.forgetAfter` in spark/src/main/scala/carpool/spark/app/Shipper.scala sends `Forget` once a stage is garbage. `PodHost.release` in spark/src/main/scala/carpool/spark/driver/PodHost.scala then deletes its data, though a restart begins at the first line and needs it. A DataFrame's shuffles go the same way once 32 later ones have pushed them out of `Actions.recent`, and so do unpersisted caches.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** A restarted program maps again the steps whose RDDs it no longer held. Keep them in variables.

**Test.** `known-bugs/run restarted-program-maps-its-earlier-steps-again` is expected to fail. [Its folder](../known-bugs/restarted-program-maps-its-earlier-steps-again/README.md) has the full description.
