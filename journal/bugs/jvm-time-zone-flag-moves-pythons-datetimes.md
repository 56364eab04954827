# `-Duser.timezone` moved Python's datetimes

**Found by:** testing of suspected losses and wrong answers.

**How it showed.** On a machine in UTC, with `-Duser.timezone=GMT+8`, a naive `datetime` was saved eight hours earlier than on Spark.

**Cause.** `Translation` found one zone, and gave it both to the JVMs and to the variable `TZ`.

**Fix.** The flag now sets only the zone of the JVMs and the session. `TZ` is that of `spark.yarn.appMasterEnv.TZ`, or else the submitter's. Where the two zones differ, Python's counts when a retry is compared with its first attempt.

**Test.** `TranslationTest.theZoneOfTheJvmsFlagDoesNotReachPython`.

**Cost.** None.
