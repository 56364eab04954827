# A keeper whose disk was wiped while it ran voted with an empty log

**How it showed.** Keepers a and b confirmed a load while c was paused. Then b's folder was deleted under its daemon, a paused and c woke. b and c formed a quorum without the load, and a gave it up.

**Cause.** A daemon restarts its ZooKeeper server from the disk, but kept what it had learnt from the other keepers when the daemon itself started.

**Fix.** `Keeper` remembers how far its files went in the server's last life. If the reloaded log falls short of that, or is another catalog's, it asks all the others again, as at a
cold start. That holds during a change of keepers too. A server whose folder has vanished is restarted at once, since its writes would not be durable. A lone keeper stops with a message.

**Test.** `KeeperTest.aMemberWhoseDiskForgetsAWriteWhileItRunsFormsNoQuorumWithOneThatNeverHadIt`, for a wiped disk and for one that was rolled back.

**Cost.** Such a keeper serves again only once both others have answered it.
