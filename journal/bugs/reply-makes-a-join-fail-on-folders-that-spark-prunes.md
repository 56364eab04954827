# A reply made a join fail on folders that Spark prunes

**Found by:** testing of the SQL core's plan rules and operators.

**How it showed.** A join of three tables failed with `CAST_INVALID_INPUT` in a day that its calendar leaves out, but only if it selected a wide column.

**Cause.** The wide table got a reply, which then lay between the calendar's join and the scan. `FolderScans` stops at an operator that it does not know, so the scan got no guard.

**Fix.** `GuardedScans` compares the scans that each join reaches before and after a rule. `Replies` passes over a candidate that hides one which needs a guard. `RuleRunner` makes the same check of every rule in that phase, and takes back one that fails it.

**Not done.** The lake's cache substitutes its tables outside `RuleRunner`, and has its own rule for this.

**Test.** `RejectedFoldersTest.noReplyHidesTheFoldersFromTheirJoin`, and `CheckedRulesTest.aRuleThatHidesAGuardedScanFromItsJoinIsFlawed` with a planted operator.

**Cost.** Such a query shuffles its wide rows, and so has other bytes than in 0.6.0: the planning rules have a new revision. A query on partition folders is walked twice more for each candidate.
