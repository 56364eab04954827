# Open: One unrelated query deletes a failed job's finished maps, so its rerun maps everything again

**How it shows.** A streaming job finishes its maps and fails in its reducer. If the cause is mended and the job is run again, no mapper runs. But if anyone runs `SELECT count(*) FROM t` in between, as someone who looks into the failure would, the rerun starts every mapper again. No disk was short of room, and nothing says that the maps were dropped.

**Cause.** `NightRunner.admit` in spark/src/main/scala/carpool/spark/driver/NightRunner.scala sweeps as soon as the pool is idle, and keeps only the stages of failed jobs of the *last* night. Any `run` is a new night. `ProgramTries.retainedStages` keeps maps for a day, but only for programs that have written.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** A failed job maps everything again if any other job ran before its rerun. Rerun it first.

**Test.** `known-bugs/run rerun-maps-again-after-another-night` is expected to fail. [Its folder](../known-bugs/rerun-maps-again-after-another-night/README.md) has the full description.
