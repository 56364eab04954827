# A node on another Java split one value into two groups

**Found by** testing the operator's commands against P1.

**How it showed.** In a pool on Java 17, `carpool replace` brought a node on Java 21. All 600,000 rows of a table had the same float, and `GROUP BY CAST(weight AS STRING)` completed with two groups,
`2.14748365E9` and `2.1474836E9`. A pattern with `\b` split the rows too.

**Cause.** Java 19 changed how floats are printed and what `\b` matches. Only `doctor` compared the nodes' versions, and it only warned.

**Fix.** A node's entry among the live ones names its Java's feature version. A node that finds another version there does not join (`JavaCheck`). It first waits 18 s, since the entries of killed nodes outlast them.
It compares again whenever its entry is made, and stops if an older entry differs. That covers two nodes that join at once, and one that was cut off while the others changed their Java.
Map outputs from before a change of all nodes are [not reused](retry-on-a-new-java-joins-old-map-outputs.md).

**Not covered.** Time zone rules, and the moment for which a returning node ran before it stopped, were [closed later](node-with-other-time-zone-rules-splits-groups.md). `carpool reference` runs on its own machine's Java.

**Tests.** `MixedReleasesTest.aNodeDoesNotJoinBesideOneWithAnotherJava` and `aNodeThatComesBackAfterOneWithAnotherJavaHasJoinedStops`. Both were seen to fail without the comparisons.

**Cost.** A pool that mixes Java 17 and 21 no longer starts whole, and a rolling restart cannot change the version. A node reads all members' entries when it joins or reconnects.
