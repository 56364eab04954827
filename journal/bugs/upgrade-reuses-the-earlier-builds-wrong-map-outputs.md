# After an upgrade, a job was completed from the earlier build's wrong map outputs

**How it showed.** A pool was stopped for the upgrade while a join was half done, and the earlier build had routed that join's rows wrongly. This release reused those map outputs, and marked the job complete with 1,904 of 20,000 matches.

**Found by.** A tester of the operator's tools.

**Cause.** Every stage's id covers `Settings.FormatVersion`, which must rise whenever the same plan could give other bytes. Many fixes had changed bytes, and none had raised it.

**Fix.** Every id now covers `Settings.StageGeneration` too. No stage of a query or a program has the id that it had before.

**A failed attempt.** Raising the format's version also made `reference --plan` refuse every plan that an earlier build had recorded. A tester of that fix found it too.

**Test.** `ChoicesTest`. The upgrade itself was run by hand from `2b87f7e`.

**Cost.** Jobs that were unfinished at the upgrade map everything again, and so does an unchanged query the first time that it is submitted afterwards. Earlier outputs stay readable until then.
