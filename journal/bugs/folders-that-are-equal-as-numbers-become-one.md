# Folders whose values were equal as numbers became one partition

**How it showed.** The folders `v=1.10` and `v=1.1` loaded as one value, 1.1. So did `v=1` and `v=1.0`.

**Cause.** A decimal with a trailing zero was inferred as a `DOUBLE`, since prices are written so.

**Fix.** A folder's column is a `STRING` if a value has a needless zero at its end, or if two folders of the source spell one number differently.
Such a folder is not appended to a `DOUBLE` column unless `--schema` states that type. Inside a file, `12.50` is still a number.

**Test.** `ExactLoadTest.foldersThatAreEqualAsNumbersStayApart`.

**Cost.** Folders such as `price=12.50` need `--schema` to be numbers, also in an append to an existing table.
