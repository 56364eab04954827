# A jar that set its default time zone got other dates

**Found by:** testing of the clients and connectors.

**How it showed.** A jar called `TimeZone.setDefault` before it made its session. Its SQL stayed in the submitter's zone, so rows fell on another day than in Spark.

**Cause.** Spark follows the JVM's zone while the session's is unset, and Carpool always set it.

**Fix.** A jar's session now has no zone unless the user gives one. `JvmZone` enters the JVM's at the first query, since tasks elsewhere need it. If the JVM's zone changes after that, the next query is refused, because its text has been parsed in the earlier zone.

**Limit.** A Python script that makes that call through the gateway keeps its session's zone.

**Test.** `SparkSubmitTest.aJarsSessionHasTheZoneThatItsJvmHasWhenItBegins`.

**Cost.** None.
