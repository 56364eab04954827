# Open: When the link gets busier, healthy nodes are taken for cut off, and shuffles are sent again uncoded

**How it shows.** Forty nodes start on 1,000 Mbit/s, which then falls to 40, as when others use it. A night has three shuffles, and two extracts whose outputs are copied. The driver takes 38 nodes for cut off, and one job reports 30.7 MB shuffled, 24.9 of them pulls, for a computed 3.3. Its true load is 12.2. After a restart, on the same slow link and equally loaded machine, it sends 14.6 MB and nobody is suspected. A fall from 97 to 25 Mbit/s gave 2.2x.

**Cause.** `LinkRate` (spark/src/main/scala/carpool/spark/driver/LinkRate.scala) measures once, and at most again when a later, large night is planned. `TransferLimiter.setLink` (core/shuffle/src/main/java/carpool/shuffle/health/) allows TCP flows by that rate, so copies overflow the queue, and connections fall silent for 4 s. Each complaint makes `Reachability.examine` send full-size probes to 15 peers, which fail too. `RoundCoordinator` then drops the nodes for the whole round, and their rows are pulled uncoded. A dropped sender's computed load is never reported.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** When the link becomes much slower, healthy nodes are taken for cut off, and rows are sent again. Restarting the pool ends it.

**Test.** `known-bugs/run busy-link-makes-healthy-nodes-look-cut-off` is expected to fail. [Its folder](../known-bugs/busy-link-makes-healthy-nodes-look-cut-off/README.md) has the full description.
