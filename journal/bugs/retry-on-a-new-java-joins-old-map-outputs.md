# After the pool moved to Java 21, a retried join lost over half of its matches

**Found by** testing the operator's commands against P1.

**How it showed.** A join on `CAST(weight AS STRING)` failed on Java 17. The pool was stopped and started on Java 21, and one table was corrected. The retry completed with 44,875 of 100,000 matches.

**Cause.** The other table's map outputs were reused, and their keys had been printed by Java 17. Only the names of kept runs covered the Java and its time zone rules.

**Fix.** Both are now in `Settings.StageGeneration`, which is part of every stage's name and leaves recorded plans valid.

**Test.** `ChoicesTest.theirMapOutputsAreNotReused` checks the names. The change of Java itself was run by hand, since the suite has one JDK.

**Cost.** After a new version of Java or of its time zone rules, a job maps everything again, as after an upgrade.
