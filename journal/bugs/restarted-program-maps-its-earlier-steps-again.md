# A restarted program mapped its earlier steps again

**How it showed.** A restartable script was killed after a step whose RDD had become garbage. The next try repeated all of that step's maps.

**Cause.** `PodHost.release` deleted a stage's data as soon as the program let go of it.

**Fix.** A released stage becomes [unused](../stage-cache.md), and is deleted when the job completes. An action's results and a notebook's stages are still deleted at once, since no later try has their names.
Within one try no stage is shipped twice under one name, because its RDDs' ids are part of that.

**Test.** `UnusedStagesTest.aRestartedProgramFindsTheMapsOfItsEarlierStepsButDrawsNewNumbers`.

**Cost.** A long program uses more disk while there is room. A node keeps at most 1,000 unused stages.
