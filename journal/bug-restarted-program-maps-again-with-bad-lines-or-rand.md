# Open: A restarted program maps a finished stage again if it calls `rand()`, has a malformed JSON line or fills an accumulator

**How it shows.** A restartable script finishes four aggregations. Its process is killed, and the pool starts it again. The plain one is reused. Three are mapped again: one with a `rand()` column, one whose input added 2 MB to an accumulator, and one whose JSON file has a single malformed line.

**Cause.** `SeedsAndClock` in spark/src/main/scala/carpool/spark/plan/SeedsAndClock.scala fixes seeds only for SQL jobs. A large accumulator's update is not kept with its map output. Files that `FileTables.load` cannot store are read by the nodes, and `Shipper.ship` in spark/src/main/scala/carpool/spark/app/Shipper.scala then puts a random UUID in the stage's id.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** A restarted program maps again after `rand()`, a malformed JSON line or a large accumulator. Give seeds, and load the files first.

**Test.** `known-bugs/run restarted-program-maps-again-with-bad-lines-or-rand` is expected to fail. [Its folder](../known-bugs/restarted-program-maps-again-with-bad-lines-or-rand/README.md) has the full description.
