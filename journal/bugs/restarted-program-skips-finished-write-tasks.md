# A restarted program skipped the write tasks that its lost try had finished

**How it showed.** A program emptied its sink and filled it with `foreachPartition`. After the loss of its driver it emptied the sink again, ran only the unfinished tasks, and completed with 200 of 800 rows.

**Cause.** An action's stage had the same name in every try, so the results of its finished tasks were reused like map outputs.

**Fix.** `Desk` puts the try's id in the name of every action's stage.

**Test.** `ProgramsTest.aRerunReusesAFunctionsMapsOnlyAfterAFaultAndNeverAnActionsTasks`.

**Cost.** The action that was under way at a fault runs again in full.
