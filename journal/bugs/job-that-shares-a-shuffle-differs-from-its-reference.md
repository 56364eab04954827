# A job with a hot key gave other bytes than its reference, if it shared a shuffle

**Found by** testing of the plans that follow the rows.

**How it showed.** A job ranked customers by two distinct counts. Beside a job that shuffled the same table by customer, its rows were right, but all its files differed from the reference's.

**Cause.** A window's cuts and a join's lanes come from a sample, which `ThinnedPlan` lays out by the shape of the plan. That shape depended on the night in two ways.
`DistinctsByGroup` applies only to a job that is alone, and its `PartitionedExec` made the sample draw rows instead of keys. And a sample of a shared shuffle drew from the rows of all its jobs, before this job's filter.
A retry with other neighbours could so choose other cuts too. It could not mix the files of both, because the cuts are part of the last stage's name.

**Fix.** The sample is laid out on the plan that the job has alone (`Draft.cutAsIfAlone`). Only then is each shuffle replaced by the shared one that stands in for it. `PartitionedExec` no longer changes the sample, from revision 4 of the planning rules.
The other rules that record nothing change a plan only beneath an aggregate or a reply, where a sample goes by keys or does not look.

Running all recorded rules first, on unshared stages, was not built. Each sample would then have run in full the shuffles that sharing and those rules are there to save.

**Test.** `SamplesInANightTest` compares the choices and the files of windows and joins, alone and in a night.
The test was seen to fail with the fix undone.

`otherCutsGiveTheLastStageAnotherName` shows why a retry cannot mix two sets of cuts. On a real pool, the driver was also killed while such a job wrote its files, after its neighbour had completed.
The next driver kept 12 finished parts, and the output had the reference's bytes.

**Cost.** The stages beneath a sample are named twice while planning. No stage more is run.
