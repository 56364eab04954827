# A corrected jar parsed JSON with the default values of its earlier version

**Found by** the testing of clients and connectors.

**How it showed.** A case class's default changed from 1 to 2, and json4s still gave 1 in the new jar's tasks.

**Cause.** json4s finds a class by its name, with the class loader that it saw first. Avro's `SpecificData` also keeps classes by name.

**Fix.** json4s now asks the current program's loader, and each program has its own copies of both libraries' caches by name (`OwnRegistries`).

**Not chosen.** A program could load its own json4s, but Spark's API takes and returns that library's values.

**Test.** `TenantsTest`. It was seen to fail without the fix.

**Cost.** None was measured.
