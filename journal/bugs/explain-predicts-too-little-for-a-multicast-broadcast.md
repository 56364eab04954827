# `explain` predicted too little for a broadcast that is multicast

**Found by** the restoring of `LinkBytesTest`'s old bounds, which compare the prediction with the kernel's count.

**How it showed.** On eight nodes, `explain` predicted 6.8 MB for a broadcast that sent 8.2.

**Cause.** It priced the stage as an uncoded shuffle, in which the rows that their owner has mapped itself do not cross the link. Every row of a multicast does.

**Fix.** A stage that will be multicast is predicted at its full size. That gives 8.0 MB.

**Cost.** None.

**Test.** `LinkBytesTest.theKernelAgreesWithTheReportAndThePredictionOfALargeBroadcast` needs nine tenths of the report's bytes. The 6.8 MB above are from its job, table and pool, without the fix.
