# A retry's rows had the first attempt's job group

**Found by** testing of suspected losses and wrong answers.

**How it showed.** A UDF stamped rows with the job's group, which was the batch's id. The retry had another batch, and its rows had the first one's.

**Cause.** The group, description, tags, scheduler pool and application name were left out of a stage's id, although tasks can read them.

**Fix.** They are part of the id of a stage that calls the program's own functions. Only the tags that Spark makes up for each session, query and broadcast are left out.

**Test.** `SettingsTest#localPropertiesReachTasksAndARerunReusesTheirMaps`, whose first attempt is killed, and `LocalPropertiesTest`.

**Cost.** A program that puts the time in its group, description or name reuses none of its functions' maps after a fault.
