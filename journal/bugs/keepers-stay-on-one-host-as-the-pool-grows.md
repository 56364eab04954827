# The keepers stayed on one host as the pool grew

**How it showed.** A pool began with three nodes on one host, and was given two more hosts. All keepers stayed on the first, `doctor` said "ok", and the loss of that host lost every table and output.

**Cause.** Keepers were spread, and warned of, only in pools that name racks.

**Fix.** `ZooKeeperServers.spread` moves a keeper whenever a node that is up has fewer keepers in its failure domain, or failing that on its host. It runs after `add`, `drain`, `drain --cancel` and
`replace`. It also runs at `up` if one host has a majority, which covers older pools and a keeper that moved beside another while other hosts were down. `status`, `doctor`, `init` and `up` warn while one
host has a majority (`KeeperLoss`). When a node gives the pool its second host or rack, `add` and `replace` wait until every older file has a copy there, and the leaders make those at once.

**Tests.** `GrowingPoolTest` and `RacksTest.theOperatorIsToldWhileOneOfSeveralHostsHasMostKeepers`.

**Cost.** Each move interrupts ZooKeeper for a few seconds. Adding a second host takes as long as copying every file once. `doctor --strict` now fails on a pool of two hosts, and `status --json` has a new field, `keeper_warning`.
