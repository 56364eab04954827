# A shuffle that could never fit was not refused if its table was small

**Found by** the testing of the core.

**How it showed.** On three nodes with 60 MB of disk each, `explode` turned a table of 8 MB into a shuffle of 960 MB. The job filled the disks again and again, and failed after two minutes without giving a size.

**Cause.** `RoomCheck` sampled only a stage that reads over an eighth of the room, as if none could multiply its bytes by more than eight.

**Fix.** A stage with a generator is sampled from a 256th of the room, and is refused if the sample alone does not fit. No list of operators covers all that can widen a row, so any shuffle of a small table is also judged by a scaled sample as soon as one of its maps finds a disk full.

**What failed.** The first version scaled up a generator's sample at once. The testing of this release's fixes showed that it refused a shuffle of 256 kB, because an aggregate gave as many rows for four tiny chunks as for a large one.
Every sample now also has the largest chunk.

**Cost.** Those stages map five more chunks.

**Test.** `JobAdmissionTest` has a job with more rows, one with wider rows, and one that must not be refused. It was not run without the fix. The script that showed the bug on a real pool now passes.
