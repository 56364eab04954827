# A task used an earlier job's logins, trusted certificates and registered names

**Found by** the [scan of static state](../state-between-jobs.md), which listed these as still shared.

**How it showed.** A jar's task changed 24 pieces of its JVM's state, and the same jar then ran again. It had the first job's Hadoop tokens, login user, JAAS file, Kerberos realm, password authenticator and picklers, among others.
Its call of `URL.setURLStreamHandlerFactory` failed with "factory already defined".

**Cause.** The JDK, Hadoop, Spark and Hive keep these in static fields, and all jobs share an executor.

**Fix.** `OwnSecurity` and `OwnRegistries` give each program its own values of those fields. The list says why executors are not replaced instead.

**Test.** `OneExecutorTest.noLoginOrRegisteredNameReachesTheNextJob`. It uses no KDC and opens no connection. It was seen to fail without the fix.

**Cost.** See [the list](../state-between-jobs.md#what-it-costs).
