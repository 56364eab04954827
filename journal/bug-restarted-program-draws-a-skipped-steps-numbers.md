# Open: A restarted program that skips a step by its own notes draws that step's random numbers again

**How it shows.** A `--restartable` script saves Monday's `rand()` tokens with `open()`, and is killed. Its next try finds the file and goes on with Tuesday, whose tokens are then the same as Monday's. Stock Spark draws others.

**Cause.** The tries of one submission draw the same seeds, so that their maps can be reused (P5). `ProgramState.seedSalt` ends that at the first write, but only of those that Carpool can see.

**State.** Open. It came with [the fix that replays seeds](bug-restarted-program-maps-again-with-bad-lines-or-rand.md). We considered comparing each try's stages with the earlier try's. But here Tuesday's step makes
exactly the requests that a repeat of Monday's would, so nothing tells the two apart. The only whole fix is to replay no seeds in programs, and to map every stage with `rand()` or a sample again.

**For users.** Make identifiers with `uuid()`, or give each step a seed of its own, or run the program again yourself instead of giving `--restartable`.

**Test.** `known-bugs/run restarted-program-draws-a-skipped-steps-numbers` is expected to fail. [Its folder](../known-bugs/restarted-program-draws-a-skipped-steps-numbers/README.md) has the full description.
