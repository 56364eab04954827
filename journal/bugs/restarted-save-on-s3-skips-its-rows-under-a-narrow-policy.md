# A restarted program completed without its save, on S3 with rights on the target alone

**Found by** testing of the fixes.

**How it showed.** A program that saved to a new path with `mode("ignore")` was killed. Its second try was complete, and the path had no rows.

**Cause.** A save that may not write to the parent had been made to stage inside its target. Removing that staging folder leaves the target as an empty folder, which the second try took for a finished save.

**Fix.** A save with `mode("ignore")` always stages beside a new target, so under such a policy it fails with the store's refusal, as in 0.6.0. Removing the empty folder was not chosen, since another program may have made it.

**Test.** `ObjectStoreSaveTest.aSaveThatGivesWayToAnyFolderNeverMakesItsTargetEarly`, which fails without the fix.

**Cost.** That mode needs rights on the parent. In the default mode, the second try can still fail because the path exists.
