# A repair that failed for one file forgot the new copies of a program's others

**How it showed.** When one file of a running program's output could not be repaired, for example because its last holder was paused, the others got no new copies, or got copies that the driver forgot.
If their remaining first holder was then lost, the program failed although a copy existed. What a program had printed was stored before the last confirmation and left out of it, so it could be committed with copies that had been lost meanwhile.

**Found by.** A review of [the earlier fix](programs-output-is-committed-with-lost-copies.md).

**Cause.** `OutputRepair` noted the holders only if all files were safe, and `Uploader` gave up at the first file that was not.

**Fix.** The holders are noted whether or not the repair succeeds, and the files that still have a copy are repaired first. The printed output is confirmed along with the rest.

**Test.** `DurabilityTest.filesThatCannotBeFoundDoNotCostAJobTheNewCopiesOfItsOthers`. No test covers the printed output, which needs a loss between two steps of the driver.

**Cost.** A program that only prints now takes a lease and a round of calls at its end too.
