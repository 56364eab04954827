# A shuffle that could never fit was not refused if its table was small

**Found by** the testing of the core.

**How it showed.** On three nodes with 60 MB of disk each, `explode` turned a table of 8 MB into a shuffle of 960 MB. The job filled the disks again and again, and failed after two minutes without giving a size.

**Cause.** `RoomCheck` sampled only a stage that reads over an eighth of the room, as if none could multiply its bytes by more than eight.

**Fix.** A stage with a generator is sampled from a 256th of the room. No list of operators covers all that can widen a row, so any other shuffle of a table is sampled as soon as one of its maps finds a disk full.

**Cost.** Those stages map four more chunks.

**Test.** `JobAdmissionTest` has a job with more rows and one with wider rows. It was not run without the fix. The script that showed the bug on a real pool now passes.
