# Open: The threads and commands that a jar's tasks leave running outlive their job

**Found by** the testing of clients and connectors.

**How it shows.** A task starts a `Timer` that writes a client's state to a file every second. Monday's job completes, and its timer goes on writing over what Tuesday's job writes there, until the executor ends.

**Test.** `known-bugs/run threads-and-commands-of-tasks-outlive-their-job` is expected to fail. [Its folder](../../known-bugs/threads-and-commands-of-tasks-outlive-their-job/README.md) gives the cause, and says what has been tried.
