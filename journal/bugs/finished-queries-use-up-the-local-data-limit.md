# A loop of small queries on local data failed, because finished queries still counted against the limit

**How it showed.** A script ran 30 queries, each on a frame of 10 MB from `createDataFrame`. The 13th failed with "its stages hold over 122 MB of local data".

**Cause.** The driver kept every stage's local data in its heap for as long as the program might use the stage again, and refused more than an eighth of its heap.

**Fix.** What exceeds that eighth goes to an unnamed temporary file in the driver (`LocalData`). It is read, and checked against its digest, whenever a task is launched. So there is no limit on the sum,
also where the program really needs all its stages, as in a chain of cached frames or a server with many notebooks. Releasing old stages instead would not have covered those.

**Tests.** `LocalDataTest` and `StockProgramsTest.aProgramsStagesMayHoldMoreLocalDataThanTheDriverKeepsInMemory`.

**Cost.** Such data takes room on the driver's disk until its stage is forgotten or the program ends. If that disk is full or damages it, the query fails and says so.
