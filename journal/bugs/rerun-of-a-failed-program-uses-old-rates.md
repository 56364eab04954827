# A failed program that was run again reused what its functions had computed from old data

**How it showed.** A function read a wrong rate from a file, and the script failed its own check. The rate was corrected, and the rerun completed with totals from the old rate.

**Cause.** A stage was named by its code and input, which say nothing of what a function reads.

**Fix.** The name of a stage that holds functions includes `ProgramState.functionSalt`. Each submission gets a new one, unless it is identical to one that failed through a fault. Every RDD stage counts as holding functions, and `UserFunctions` decides for a query's stages. Later stages are named after earlier ones, so they follow.

**Test.** `ProgramsTest.aRerunReusesAFunctionsMapsOnlyAfterAFaultAndNeverAnActionsTasks` and `ResubmissionTest.onlyAnIdenticalRerunAfterAFaultNamesItsFunctionsStagesAsBefore`.

`SettingsTest.localPropertiesReachTasksAndARerunReusesTheirMaps` counted on the old reuse. Its script is now killed instead of failing by itself, and the test asserts all that it did.

**Cost.** After a failure of its own or a cancellation, a program maps those stages again. Programs' stages have other names than in older releases.
