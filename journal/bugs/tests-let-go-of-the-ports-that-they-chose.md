# Tests let go of the ports that they had chosen

**Found by** reading the tests for dependence on chance. None of the failures below was seen.

**Cause.** The tests of notebooks and of a Hive metastore asked the kernel for a free port, closed it, and gave its number to a server that took seconds to start. Another test's process could get the port meanwhile.

**Fix.** They keep a socket bound to the port, which does not listen: see `programs/ports.py` and `ThriftMetastore`. `StrangerTest`, which examines the host's sockets, still chooses its two ports the old way.

The same reading changed three other tests.

- Two cases of `UnusedStagesTest` expect a rerun to reuse maps that are named after the date. They do not start in the last six minutes of a day.
- `UnsharedSinksTest` waits for its second node. Until that has joined, every folder counts as shared.
- `InterruptedWriteTest` and `UnregisteredFilesTest` copied their logs to one folder, which failed if they ended together.

**Cost.** None to the system.
