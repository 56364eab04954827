# A point that marked thousands became a decimal point

**Found by** loading a CSV file as spreadsheets in other countries save it.

**How it showed.** A file with semicolons and decimal commas had `1.001` for a thousand and one. It loaded as the `DOUBLE` 1.001, beside the 950 of another row.

**Cause.** The loader kept Spark's guess, because it changed no digit.

**Fix.** If every point in a file's numbers could mark thousands, and the file has semicolons or a decimal comma, the load asks for `--schema`. One number such as `0.951` or `1.5` settles the doubt, and files that are separated by commas raise none.

**Test.** `ListedValuesTest.aPointThatMayMarkThousandsNeedsAType`. It was seen to fail without the fix.

**Cost.** Inferring the types of a file that has fractions and another separator than the comma takes one to three more passes.
