# Before a sort, lambdas read an array's nulls as zeros

**How it showed.** `filter(readings, x -> x IS NOT NULL)` turned `[1, NULL, 3]` into `[1, 0, 3]` if a sort came next in the stage, as in a deduplication or a grouped `median`. The job was complete.

**Found by.** Testing of the executor's operators.

**Cause.** `SortInputs` moved any deterministic filter or projection into the sort, which evaluated it on a row of a columnar batch. Spark's interpreted expressions call `ColumnarArray.get`, which ignores the null flag. Spark itself gives them only unsafe rows.

**Fix.** `expression.Total` is now the one list of expressions that may leave their operator: they cannot throw, are deterministic and have generated code. A sort reads batches only if its filter, its columns and its keys are all on that list. `ScanUse`, `LaterFilter`, `LateColumns`, `EarlyLookups` and `SmallerJoinsFirst` ask the same list. `SkewedJoins` asks the part of it that 0.3.0 had, because a longer list would sample other rows, and recorded plans would no longer replay.

**Siblings.** A lambda in a sort's key gave a wrong order, and is fixed too. Generated code was also given `ColumnarArray`s after a shuffle, where Spark gives unsafe ones. Twenty-two built-in functions were right on those, but `MapData.foreach`, through which a Hive function reads a map, gives 0 for a null. `BatchRowsExec` now copies nested values to their unsafe form if an unlisted expression of the stage takes one. `GROUP BY` a map with null values was wrong for [another reason](group-by-a-map-takes-null-values-for-zero.md).

**Not taken.** A patch to `ColumnarArray.get` would cost nothing, but would mend only the one difference that is known.

**Test.** `ValuesTest`, and `SortInputsTest` for what a sort still takes over.

**Cost.** A sort above a filter or a projection with arithmetic or most functions takes rows from generated code, and no longer copies columns as arrays. A stage that calls functions on nested values copies each one that it reads. Neither was timed alone.
