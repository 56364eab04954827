# `SeveralDisksTest` waited for a chunk that never came

**Found by** CI, on a commit that had passed elsewhere.

**How it showed.** The case of a hung disk waited five minutes for a load to put a chunk in `d2/big2`. So it never hung that disk. The case that removes the folder then failed, and so did the one after it.

**Cause.** The test was wrong. Its load has seven chunks, whose holders are drawn with a seed that includes the source's path, and that is a new temporary folder in each run.
For 33.4% of 100,000 seeds, `big2` gets only two of them. It deals them in turn to its three folders, starting wherever the earlier jobs' outputs left off. So in about one run of nine, `d2/big2` rightly got none.
On a real pool with no fault, one of four such loads succeeded and left that folder as it was. The nodes' logs of the failed run were not kept, so they could not confirm this.

**Fix.** All six cases that strike a disk now use `Ambush`. The tables, the queries and the limits are the same.

- It waits for a new file of the load or job on that disk. It then stops all nodes, checks that the file is still there and that the command has not ended, injects the fault, and lets them go on. Before, the work could end between the sighting and the fault. A job also counted as running while the test fetched its output.
- If the work succeeds without a file there, no fault has been injected, and other work follows under a new name. After six such tries the test fails. A job can miss a disk too, since it does not wait for a late node.
- Work that fails is never repeated, and its failure is thrown at once. Before, the wait hid it.

Two other assumptions of the test were wrong. It expected map outputs in all folders of a node even if the job had gone on without that node. It also expected every file of a failed disk to be fetched again, even a third copy that only awaited collection.

**An attempt that was dropped.** A function in the query could hold the job until the fault has struck. But `java_method` is not deterministic, so the job would have had another plan.

**Cost.** None to the system.
