# Jobs that recurred under their names kept dropped data on the disks

**How it showed.** Three jobs were run again and again, so that some were always under way. The files of a dropped table stayed on the disks for as long as that went on.

**Found by.** A tester of the core, through the audit.

**Cause.** A node deletes a file once none of the jobs that were unfinished when it became garbage is unfinished. It knew those jobs only by name, and waited for one moment without any of them.

**Fix.** A file that has waited two minutes stops waiting for each job that a quorum of ZooKeeper's servers shows as finished.

**Rejected.** Naming the run in each job's tag would be exact, but would change a stored format that decides what is deleted.

**Test.** `CollectorTest.jobsThatRecurUnderTheirNamesDoNotKeepGarbageForEver`.

**Cost.** During a long night, a node's review may read the inventories of a quorum. Reviews are then five minutes apart, so a job that is nearly always running can still hold garbage for long.
