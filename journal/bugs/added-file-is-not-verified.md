# A file from `addFile` was not verified on the program's own node

**How it showed.** With one byte changed in Spark's copy of an added file, every task read the changed file, and the job was complete.

**Cause.** Spark copies an added file to a temporary folder. Each stage was given whatever that copy held by then.

**Fix.** `AddedFiles` takes a digest of each file as soon as Spark has copied or unpacked it. It compares the bytes that it ships with that, and all the copies again when the program ends. A notebook's jar is covered from the first query after it was added, when Spark makes its copy.

**Test.** `StockProgramsTest.aScriptFailsRatherThanSplitAKeyOrShipADamagedFile`.

**Cost.** Each added file is read twice more. A program that changes the copy that `SparkFiles.get` names in `main` now fails, and is told to work on another.
