# Open: `input_file_name()` names the wrong file when the query also has a Python UDF

**How it shows.** A script reads the files `bergen` and `oslo`, of 300 lines each, and selects a Python UDF beside `input_file_name()`. All 300 lines of `bergen` are said to come from `oslo`, and the job is complete. A pandas UDF, or a UDF in a filter, does the same. On a frame that is made from `sc.textFile`, every name is empty. Stock PySpark names the right file in each case. Scripts often take a row's date or depot from this name.

**Cause.** `FileTables.tellingPaths` in spark/src/main/scala/carpool/spark/app/FileTables.scala keeps the path in a thread's variable, through `EnterFile`. A chunk holds rows of several files, and Python's operators read many rows ahead, so the variable has moved on by the time it is read. `TextSplits.Reader.compute` in spark/src/main/scala/org/apache/spark/carpool/TextSplits.scala never sets it.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** `input_file_name()` beside a Python UDF can name another file, and is empty after `textFile`. Use `_metadata.file_path`.

**Test.** `known-bugs/run input-file-name-is-another-file-after-a-udf` is expected to fail. [Its folder](../known-bugs/input-file-name-is-another-file-after-a-udf/README.md) has the full description.
