# A notebook's first write ran twice if its server was killed

**Found by** the testing of the driver's handling of many programs and of retries.

**How it showed.** The server was killed just after a session's first statement had appended 1,000 rows. If another thread asked a query meanwhile, the target got 2,000.

**Cause.** PySpark sends a statement again if the server does not know it. Our guard refused that only while the new server did not know the session, which the other thread had made there.

**Fix.** The guard goes by the operation. A `ReattachExecute` that names no server is refused unless this server has had that operation.

**Tests.** `ProgramsTest.aNotebookConnectsWithTheTokenAndNotWithout` asks after an unknown operation of a known session.

**Cost.** A first statement that was lost on its way to the server fails, and is not sent again.
