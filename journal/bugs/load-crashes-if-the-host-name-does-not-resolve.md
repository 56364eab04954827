# `load` crashed on a machine whose name did not resolve

**Found by:** loading from clients with other host names.

**How it showed.** `load`, `show`, `explain` and `reference` failed with stack traces. `up` waited for a driver that could not start.

**Cause.** Spark looks the name up as its classes load, although Carpool gives it every address. Log4j does so too, and prints its failure.

**Fix.** Each Spark process calls itself `localhost` if its name does not resolve (`LocalHostName`). Log4j no longer reports its own errors.

**Test.** `UnknownHostNameTest`.

**Cost.** A mistake in the logging configuration is not printed.
