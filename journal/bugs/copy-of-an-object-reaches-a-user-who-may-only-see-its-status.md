# The copy of an object could reach a user who may see only its status

**Found by** a reading of `FileAccess`, during the testing of the lake connectors. It was not seen on a real store.

**How it showed.** A job must open each file before it reads the pool's copy. On a store that gives a file's status and refuses its bytes, that check passed.

**Cause.** S3A sends no request when a file is opened with its status, so the check was only the earlier `HEAD`. S3 answers that for a user who may not use the object's KMS key.

**Fix.** On any file system but HDFS and a local one, the check reads the first byte.

**Test.** `FileAccessTest.aFileCountsAsOpenOnlyOnceTheStoreHasGivenAByteOfIt`.

**Cost.** One more request for each object that a query reads from the cache.
