# Jobs that differed only in a partition filter deleted each other's kept runs

**Found by** testing of kept runs.

**How it showed.** A night ran one aggregate for the northern regions and one for the southern. After one more day they shuffled 12.8 MB, where the first night had shuffled 12.3.

**Cause.** Such jobs share a family of runs, but name a chunk differently if it holds folders of both. Each stage deleted every slice that started in one of its chunks, unless it used that slice. `run --again` deleted the whole family.

**Fix.** A stage deletes only the slices whose first chunk has left the table. With `--again` it also deletes those that it could have used. The others expire.

**Test.** `BetweenNightsTest.jobsForOtherFoldersOfTheSameChunksKeepTheirOwnRuns`.
The test was seen to fail with the fix undone.

**Cost.** A slice that no job can use any more, such as one whose last day was restated, stays for up to eight days. Its room still counts as free.
