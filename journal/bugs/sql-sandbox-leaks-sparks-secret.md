# An SQL job could read Spark's secret

**How it showed.** Without `allowCode`, `xpath_string(doc, 'system-property("spark.authenticate.secret")')` gave the secret.

**Cause.** An executor kept the secret among its system properties, and the JDK's XPath can read those.

**Fix.** `XPathGuard` refuses a path that calls `system-property`, in any process. And an executor clears the property before it takes a task.
[The review of all functions](sql-xpath-opens-files-and-urls.md) found a second way to XPath, through a schema's default values, and closed it.

**Tests.** `SqlSandboxTest.noXPathFunctionOpensAFileOrReadsAProperty` and `StrangerTest.noTaskFindsSparksSecretAmongTheSystemProperties`.

**Cost.** None. [SECURITY.md](../../SECURITY.md) says who should replace the secret.
