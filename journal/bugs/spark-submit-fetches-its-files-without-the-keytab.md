# `spark-submit --keytab` could not fetch files from HDFS

**Found by:** testing of the clients and connectors.

**How it showed.** With a keytab and no ticket, a program or a file on a secured HDFS could not be fetched. With another principal's ticket it was fetched as that one.

**Cause.** Only `TokensMain` was given the keytab, and `FetchMain` runs before it.

**Fix.** Both log in through `Kerberos.logInWithKeytab`.

**Test.** `KerberosTest.sparkSubmitFetchesItsFilesWithItsKeytab`.

**Cost.** One more login, for a command that has a keytab and a remote file.
