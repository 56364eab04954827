# After a driver was lost, the report dropped the bytes already sent

**How it showed.** A job whose driver was killed late in its shuffle reported 17.8 kB shuffled, and a gain of 2,299. The kernel counted 19 MB.

**Cause.** A stage's counts were only in the driver's memory. The next driver began at zero, but counted the uncoded load of every reused output.

**Fix.** Each daemon counts what it sends and fetches for a stage, by the driver's epoch (`StageCosts`). A new driver adds those counts when it lists the stage. Where rows are reused whose bytes nobody remembers, or for which a failed run was charged, the uncoded load shrinks to the part that was counted, so the gain stays true.

**What was tried or rejected.** Journalling the figures every few seconds would miss the rounds that nodes finish after their driver has died.

**Test.** `ResumedFiguresTest` loses the driver, or every node, at each moment of a simulated job.

**Cost.** Two more fields in the listing of a stage. The counts are not kept on disk, and a job that moves to another pod is charged only for what it sends there.
