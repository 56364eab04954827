# Every job and load failed while `add` waited for a pool's second machine

**How it showed.** A pool ran on one machine, and `carpool add` waited for a node on another to be installed. Meanwhile jobs failed with "no second node can keep the output", and loads with "too few nodes could store".

**Found by.** A tester of the operator's tools.

**Cause.** The new node counted as a failure domain as soon as it was listed, so every file needed a copy on a machine that did not run yet. A pool's second rack had the same effect.

**Fix.** The pool lists an added node as awaited until its daemon first joins, whether or not `add` is still waiting. Until then it counts as no failure domain. Afterwards the files that were written meanwhile are copied there, like all older ones.

**Tests.** `ResettlementTest.aNewMachineIsAFailureDomainOnlyOnceItsNodeHasJoined` and `OutputCommitterTest.noPartWaitsForACopyOnAMachineWhoseNodeHasNeverJoined`.

**Cost.** `pool.json` has a new list, `changes.awaited`, which earlier files may lack. A node's first join is one more change to the pool's description.
