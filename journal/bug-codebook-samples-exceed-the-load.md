# Open: A codebook's sample doubles the bytes of a middling shuffle, and the report leaves it out

**How it shows.** Six nodes have been paired by any mirrored load. A window over 1.1M rows at r=3 sends about its computed load. Over 1.3M rows the computed load is 2.9 MB and the report says 3.0. But the kernel counts 5.4 MB, after 0.8 MB is taken off for Spark and ZooKeeper. The excess is rows that executors send to the driver's port, uncoded. The driver then logs "has no codebook", so they bought nothing.

**Cause.** `Codebooks.train` (spark/src/main/scala/carpool/spark/driver/Codebooks.scala) takes 256 kB from each of 16 inputs as task results, whenever `BlockSizes.codebookPays` sees pairs and 200,000 rows a node. That test counts rows before most filters, and ignores r and the stage's bytes. Neither the computed nor the measured figure has the sample. It is bounded by 4 MB, so large shuffles keep P6.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** A codebook's sample can double a shuffle of a few MB, and is not in the report. It matters little for large shuffles.

**Test.** `known-bugs/run codebook-samples-exceed-the-load` is expected to fail. [Its folder](../known-bugs/codebook-samples-exceed-the-load/README.md) has the full description.
