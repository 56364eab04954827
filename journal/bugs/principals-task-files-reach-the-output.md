# The files that a principal's sink left reached the job's output

**Found by:** testing of the fixes.

**How it showed.** A Kerberos principal's sink left files in its tasks' working folders, and any member could `get` them. No release had this.

**Cause.** [An earlier fix](sink-that-writes-a-log-fails-after-delivering-its-rows.md) keeps such files in the output if the program's working folder is a temporary one.

**Fix.** It does not for a principal.

**Test.** `KerberosTest.theFilesThatAPrincipalsSinkLeavesDoNotEnterTheOutput`.

**Cost.** Such a job fails after its write, as in 0.6.0.
