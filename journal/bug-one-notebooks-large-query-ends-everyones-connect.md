# Open: One notebook's oversized query ends the shared server and every `carpool connect`, and nothing starts it again

**How it shows.** One session runs a query that needs more than the server's 1 GB. `createDataFrame` of a pandas frame of 48 MB is enough. The job `connect` fails, and each user's `carpool connect` exits with "the Spark Connect server has ended". Their addresses are then worthless. A notebook is told nothing: its client goes on retrying for minutes, and so does a new session.

**Cause.** `ApplicationProcess.failure` in spark/src/main/scala/carpool/spark/shipped/ApplicationProcess.scala turns the exhausted heap into a `UserError`, which fails the job for good, even if it is a server. `ConnectSession.follow` in cli/src/main/java/carpool/cli/job/ConnectSession.java starts another only after a server that ended well.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** One notebook's oversized query ends the shared server. Raise `spark.driver.memory` for `carpool connect`.

**Test.** `known-bugs/run one-notebooks-large-query-ends-everyones-connect` is expected to fail. [Its folder](../known-bugs/one-notebooks-large-query-ends-everyones-connect/README.md) has the full description.
