# `spark-submit` withheld every variable with the word SAS in its name

**Found by** a tester of [the fix for Azure's signatures](azure-sas-token-reaches-the-event-log.md), which caused it. No release had it.

**How it showed.** A program did not get `SAS_EXPORT_DAY`, and used its default.

**Cause.** `Redactor` took the word `sas` in any name for a secret.

**Fix.** It takes only `azure.sas`. A signature under any other name is known by the `sig=` in its value.

**Test.** `RedactorTest.theWordSasAloneMakesNoSecret`.

**Cost.** None.
