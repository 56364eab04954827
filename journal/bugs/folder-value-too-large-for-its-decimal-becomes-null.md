# A folder's number with too many digits for its `DECIMAL` was loaded as NULL

**Found by** testing of the operator's tools.

**How it showed.** `vat=100` under `DECIMAL(4,2)` gave rows without a rate, and the load exited with 0.

**Cause.** The check of values tested only the scale. It left the precision to Spark's readers of files, which a folder's name never passes.

**Fix.** A folder's value is brought to its type when it is listed, and one that has become null is refused.

**Test.** `OddFoldersTest.aNumberThatItsDecimalCannotHoldIsRefused`, which fails on 0.6.0.

**Cost.** None.
