# `--force-quorum` could start an empty catalog, and then delete the damaged one

**How it showed.** It was found by reading the code. With every remaining keeper's data set aside as damaged, `up --force-quorum` let them elect a leader with an empty log. Each then deleted what it had set aside.

**Cause.** Under the override, `Admission` forgot that a member knew that it once had data.

**Fix.** Such a member follows only a leader that has some history, with or without the override. The data that was last set aside is no longer deleted, but kept in `zookeeper/set-aside`.

**Test.** `AdmissionTest.theOverrideDoesNotLetMembersThatAllLostTheirDataStartEmpty`.

**Cost.** One old copy of a keeper's files stays on its disk.
