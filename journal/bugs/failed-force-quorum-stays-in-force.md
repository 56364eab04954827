# A `--force-quorum` that had failed stayed in force

**How it showed.** `up --force-quorum` failed once for each of two keepers. A later plain `up` then started without the third, which might alone have had the last confirmed changes.

**Found by.** A review of the code.

**Cause.** The permission is a file in the keeper's folder, and only a keeper that had joined a quorum deleted it.

**Fix.** The command deletes the file when it ends. If it is killed, the next command that starts nodes does, as for `--accept-catalog`.

**Test.** `LocalPoolTest.aForcedQuorumDoesNotOutlastACommandThatFailedOrWasKilled`.

**Cost.** On separate machines the two commands must overlap. Each waits five minutes for the other.
