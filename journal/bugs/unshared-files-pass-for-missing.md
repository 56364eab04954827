# Files that only the program's node had were taken for deleted

**How it showed.** In a pool of several machines, a program read local files with `ignoreMissingFiles`, and one of them was deleted after the DataFrame was made. The job completed without most rows of the others.

**Found by.** A developer, while checking programs' writes.

**Cause.** Usually only the program's node must reach such files, since it loads them. When it cannot, every node reads for itself, and the other machines skipped every file as missing.

**Fix.** In such a pool a stage carries the names of a few of its local files from each device (`LocalInputs`). A task fails, and says why, if its machine has none of them.

**Test.** `LocalInputsTest`. The whole path was run by hand on four nodes with a disk each.

**Cost.** Up to 20 looks at files for each device when a stage is made, and usually one for each task. [A later fix](stage-fails-once-its-first-20-files-are-gone.md) lets files be deleted while the stage runs.
A machine that has its own copy of only some of the files is not noticed, as in Spark.
