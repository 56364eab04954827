# A codebook's sample doubled the bytes of a middling shuffle, and the report left it out

**How it showed.** On six paired nodes, a window over 1.3M rows had a computed load of 2.9 MB, and the report said 3.0. The kernel counted 5.4 MB.

**Cause.** `Codebooks.train` brought the driver up to 4 MB of blocks whenever the table had 200,000 rows for each node. That test ignored most filters, the rows' size and what coding saves. Nothing counted the sample or the codebook's copies.

**Fix.** The sampled inputs first report only how large their first blocks are. From that `CodebookBudget` estimates the load at the table's highest r, leaving out the largest input. The sample is taken only if it is at most a tenth of that load, and the codebook is kept only if eight copies for each node are at most a fifth. Neither the run's r nor the nodes that are up play a part, so maps are still reused. The sample and every copy of the codebook are now in the measured bytes. The samples of a sort and of `SKEW` are stages of their own, and were measured already. The kernel now counts 2.7 MB for the same job.

**Test.** `LinkBytesTest.aMiddlingShuffleOnAPodWithPairsSendsNoSampleForACodebook`, and `CodebookBudgetTest`. `CodebookTest`'s table is too small to afford a codebook, so its driver is started with `-Dcarpool.codebook.unbudgeted=true`.

**Failed attempts.** None.

**Cost.** Sixteen inputs are begun once more before such a stage starts. A stage whose load is under about 40 MB has no codebook, and so up to a quarter more bytes of rows. `carpool plan` still assumes one from 200,000 rows a node.
