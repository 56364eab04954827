# dbt doubled an append after its server was killed

**Found by** the testing of clients and connectors.

**How it showed.** The Connect server was killed between an append's commit and the registration of its new partition. The next `dbt run` found no row of that day, and appended it again. The table had 400 rows for 300.

**Cause.** It is the case of [a new run that appends beside unregistered files](new-run-appends-beside-unregistered-files.md). That fix counted only tries with a write on record, and a server keeps no such log.

**Fix.** Every ended try of a server counts. So the next append fails, and says how to keep or remove the files.

**Not chosen.** Registering the partition along with the refusal would let dbt's next run succeed unaided, but a scheduler's next try of a plain append would then double the rows.

**Test.** `RunIdTest.aKilledServerOfNotebooksMayHaveLeftFiles`, with `UnregisteredFilesTest`.

**Cost.** dbt fails until someone runs the `ALTER TABLE` of the error.

**What it does not cover.** A repeat in the same process needed [a fix of its own](append-doubles-beside-files-of-its-own-process.md).
