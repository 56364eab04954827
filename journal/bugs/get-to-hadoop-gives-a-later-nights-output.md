# `get --night` to a Hadoop file system could deliver a later night's output

**How it showed.** `get --night 'billing monday'` to a Hadoop file system was paused as it started, and Tuesday's night completed meanwhile. It exited with 0, and Monday's folder had Tuesday's rows.

**Found by.** A tester of the operator's tools.

**Cause.** The command line checked the night, but the process that copies the files read the job's record again, and checked nothing.

**Fix.** That process is given the night, and checks the record whose files it copies.

**Test.** `GetMainTest`. The tester's script, which pauses the process on a real pool, was run before and after.

**Cost.** None.
