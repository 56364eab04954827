# The claim of a `restart` lapsed with its session

**Found by:** a review of the fixes to the operator's tools.

**How it showed.** It was found by reading. A command that is paused after its last check loses its claim. A second one stops another node, and the first then wakes and stops its own.

**Cause.** The claim is ephemeral, and nothing can fence the shell command that stops a node.

**Fix.** Before its last check, a command records the daemon that it will stop (`PendingRestart`). No other node is restarted while that daemon still runs. The command also looks again for programs, which may have begun while its cordon had lapsed.

**Test.** `LastCopyRestartTest.aCommandThatLostItsClaimAsItStoppedANodeStillKeepsOthersAway`. The failure was seen without the fix.

**Cost.** There is a new record in ZooKeeper. After a command is killed at that moment, its node must be restarted first.
