# An Azure shared access signature reached the event log

**Found by** testing of suspected losses and wrong answers.

**How it showed.** The log had the whole value of `spark.hadoop.fs.azure.sas.CONTAINER.ACCOUNT`.

**Cause.** `Redactor` knew neither `sas` in a name nor `sig` in a URL.

**Fix.** It knows `azure.sas` and `sig`, and the signatures of S3's and Google's signed URLs. It also hides the settings and variables whose names match the job's `spark.redaction.regex`, in logs and reports too.

**Test.** `RedactorTest`.

**Cost.** None.
