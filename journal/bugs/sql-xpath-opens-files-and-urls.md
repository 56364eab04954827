# SQL's xpath functions opened files and URLs

**How it showed.** Without `allowCode`, `xpath_string` read a DTD file on a node, and sent a column's value to a listener outside the pool.

**Cause.** Spark's parser turns off external entities, but loads the external DTD that a document's `DOCTYPE` names.

**Fix.** `XPathGuard` wraps the arguments of all nine functions, and refuses such a document wherever it is evaluated. A system property would have been simpler,
but executors also run programs and jobs that are allowed code, for which Spark's behaviour must stay.

We then searched the source of Spark's expressions, parsers and types for every use of class loading, files, URLs, properties, variables, deserialisation and the
built-in function registry, and followed each to the functions that reach it. `SandboxedFunctions` has the result. These were new:

- A JSON schema given to `from_json` or `from_csv` may hold a default value, as SQL, which Spark evaluates with its unguarded functions. So may a Parquet file that is loaded.
- The options `compression` and `codec` load the class that they name, and Avro's `avroSchemaUrl` opens an address.
- `python_worker_logs` reads programs' logs.

A JSON schema can also name a user-defined type, but Spark makes sure that the class is one before it runs any of it.

**Tests.** `SqlSandboxTest`, which also fails for any built-in function that has not been reviewed. `StrangerTest.aLoadedFileCannotMakeTheLoaderReadAProperty`.

**Cost.** A document with an external DTD, such as XHTML, needs `allowCode`. Each document is searched for `<!DOCTYPE`.
