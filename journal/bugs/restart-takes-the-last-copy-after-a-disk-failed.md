# `restart` took down a file's last copy while another node refilled a failed disk

**Found by.** Testing of the operator's tools.

**How it showed.** A data disk failed, and its node stayed up and fetched the lost copies. `carpool restart` of another node went ahead, and `get` failed while that machine rebooted.

**Cause.** `RollingRestart` took every live node for one that has its copies.

**Fix.** It asks the holders of each of the node's files, as a drain does (`ConfirmedCopies`), before it cordons the node and again just before it stops it. It waits for 30 s, and then stops and names the table or job. A file that the node itself lacks is no obstacle.

**Test.** `LastCopyRestartTest`.

**Cost.** Two listings of the catalog, and two questions to each holder, for every node that is restarted.
