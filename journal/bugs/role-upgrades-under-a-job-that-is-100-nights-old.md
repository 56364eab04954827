# The Ansible role stopped the pool under a running job, if 100 others came after it

**How it showed.** The role refused to upgrade while a program ran. After 100 small queries it exited with 0, and had stopped every node and with them the program.

**Found by.** Testing of the operator's tools and the store.

**Cause.** The role looked for running nights among the newest 100, although the pool keeps an older one while it runs. It also took any failure of that question for a pool that is down.

**Fix.** It asks for all the nights that the pool keeps, which earlier releases understand too. It asks a machine that has a running daemon of this pool. If there is such a machine and no answer, it refuses. If no machine has one, nothing runs.

**Test.** `tools/deploy-check` now submits 100 nights before it expects the second refusal. That check needs Ansible, is not part of `tools/test`, and was not run after the change. The script that showed the bug was.

**Cost.** A pool that has running nodes and no quorum needs `-e carpool_interrupt_jobs=true` to be upgraded.
