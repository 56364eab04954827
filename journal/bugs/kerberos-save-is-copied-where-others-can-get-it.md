# A save behind Kerberos was copied into the pool, where any other user could get it

**Found by** testing of the clients and connectors.

**How it showed.** If another job needed Alice's program, Bob's `carpool get` gave him the rows that it had saved in her home folder. So did a save as XML, or with one replica.

**Cause.** `PathSaves` kept Parquet copies of any save that it could not simply list, and never asked whether the job had a principal. An output has no permissions.

**Fix.** A principal's tasks write the target directly, and the output at most lists the files. If only the program's process can reach the target, the staged parts are withdrawn once they are delivered. A replay publishes none. The other callers of `Outputs.publish` write to the pool's own tables, or are asked for with `carpool.deliver=false`.

**Test.** `KerberosTest.noRowThatAUserSavesIsInThePoolEvenIfAnotherJobNeedsIt`, and `tools/kerberos-check saves`.

**Cost.** Such a save is only as durable as its target. A job that needs the program must read its files by their path, since the program's name is no longer a table.
