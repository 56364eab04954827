# The reference of a program that called a procedure left an Iceberg table unreadable

**Found by** testing of the lake connectors.

**How it showed.** After `carpool reference --run-code` of a program with `CALL ice.system.rewrite_manifests(...)`, a JDBC catalog named a metadata file that was never written.

**Cause.** Spark runs a procedure while it analyses the statement, so no plan showed the write. The reference discarded the files that Iceberg wrote through Hadoop, and told it that they were written. The swap in the catalog's database took effect.

**Fix.** `ProcedureCalls` records a `CALL` as a write, and a reference or a replay leaves it out. Two of Iceberg's procedures that change only the session still run. If a library that keeps its catalog elsewhere creates a file in a reference, as through Iceberg's Java API, `HadoopWrites` fails that call. A commit writes its files before it names them, so the catalog is never reached.

**Test.** `TableFormatCacheTest.aReferenceCommitsNothingToACatalogInADatabase`.

**Cost.** A `CALL` takes two more writes to the journal, and none for its single files. A program that commits through Iceberg's API has no reference. In a reference, a skipped `CALL` gives no rows.

**Limits.** Those libraries are known by their packages. Failing every file that a reference discards would also fail each program that writes a marker.
