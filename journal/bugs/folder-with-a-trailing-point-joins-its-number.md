# The folders `v=1` and `v=1.` became one value

**How it showed.** After `load`, the rows of both folders had the number 1.

**Cause.** Spark infers a `DECIMAL` for `1.`, and the check for folders that are equal as numbers looked only at `FLOAT` and `DOUBLE`.

**Fix.** It compares decimals too, and the column becomes a `STRING`.

**Test.** `ExactLoadTest.foldersThatAreEqualAsNumbersStayApart`.

**Cost.** None.
