# Open: At r=2 the two sides of a join go to different partners, so one side is sent again uncoded

**How it shows.** Join two mirrored tables on eight nodes. At r=4 the job sends 12.0 MB. At r=2 its computed load is the same 11.8 MB, but it sends 34.2, by the report and by the kernel. Of those, 22.2 MB are pulls: the whole smaller side. Headers and calls are 0.2 MB, and nothing is repaired. With a table of three copies on one side it sends 2.0x. `auto` chooses r=2 too: on 51 nodes the night's job 12 then sent 1.85x. The machine's load plays no part.

**Cause.** At r=2 only one partner of each pair receives. `MapperChoice.chooseRestingPartners` (core/shuffle/src/main/java/carpool/shuffle/coordinator/) picks it by the parity of the stage's priority, and says that this gives a job's stages the same nodes. But `NightPlan.priorities` (spark/src/main/scala/carpool/spark/driver/NightPlan.scala) numbers stages consecutively, so a join's sides get opposite partners. For a table that is not mirrored, `Pushes.sharesByHolder` leaves half the partitions on the resting partners. `SparkWork.supply` then pulls them, outside the computed load.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** At r=2 a join of mirrored tables sends one side again. Give `--coding 4`.

**Test.** `known-bugs/run join-sides-go-to-different-partners` is expected to fail. [Its folder](../known-bugs/join-sides-go-to-different-partners/README.md) has the full description.
