# `carpool connect` ignored `--conf` if a server was running

**Found by** running the two notebook tests of `UnusedStagesTest` one straight after the other. No release had it.

**How it showed.** The second `carpool connect` joined the first's server, which lasts 15 seconds longer than its command. Its `--conf` had no effect and was not refused. With a time zone, the notebook would have got other dates without an error.

**Cause.** The command compares only the options that were given, and asked picocli which those were. Picocli does not record an option that has a parameter consumer, which `--conf` has had since its values may hold quotes. No other such option is asked after.

**Fix.** The wanted settings are always compared with the server's. The test that needs a setting first cancels any server that another test has left.

**Test.** `ProgramsTest.aNotebookConnectsWithTheTokenAndNotWithout`. It was seen to fail without the fix.

**Cost.** None.
