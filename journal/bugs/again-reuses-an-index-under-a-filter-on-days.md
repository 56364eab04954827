# `run --again` reused an index's runs if the job's filter cut through a slice

**Found by** testing of indexes, kept runs and adopted results.

**How it showed.** A window over one of 64 days, run with `--again`, shuffled no row and reported 2 of 2 chunks from the index.

**Cause.** `--again` deleted only the slices that lay wholly within the job's chunks. The job's chunks were then widened to the slices that were left, and those were reused.

**Fix.** `RunSearch` decides in one place. A job that may reuse nothing covers its chunks with no kept slice, and [gives up](../checked-runs.md#giving-runs-up) every slice that has one of them.

**Test.** `WrongRunsTest.againReusesNoSliceThatItsFilterCutsThrough`, and the planted bug `again-reuses-a-slice`.

**Cost.** The other days of such a slice are shuffled again by their next reader.
