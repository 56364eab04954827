# A load changed values that did not fit their type

**How it showed.** The zip code `02134` became 2134, the bay `1D` became 1.0, and `08:30` became a time on the day of the load. An appended
`2026-03-02 17:45:00` lost its time in a `DATE` column, and a folder `day=2026-03-02 old` was cut to its date.

**Cause.** Spark's inference and parsers are lenient, and the loader refused only what they rejected.

**Fix.** `ExactValues` says which texts a type would change. An inferred column that has one becomes a `STRING`, and otherwise the load is refused.
That holds for CSV, JSON and partition folders. A folder of two digits, such as `month=01`, may still join a column of numbers, or a table that began
in October would refuse January.

**Test.** `ExactLoadTest.aTypeIsInferredOnlyIfItKeepsEveryValue` and `aValueThatItsColumnCannotHoldIsRefused`.

**Cost.** CSV takes one more pass, unless all its columns are strings. Some columns that were numbers are now strings, `month=03` among them.
Appending zero-padded numbers to an integer column needs `--schema`.
