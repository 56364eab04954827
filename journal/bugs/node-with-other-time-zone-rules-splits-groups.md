# A node with other time zone rules split one instant into two groups

**Found by** a review of what [the check of Java's version](node-on-another-java-splits-groups.md) left open.

**How it showed.** One node was restarted on a JDK whose rules for Almaty were those of 2023. Of 600,000 rows with the same instant, a `GROUP BY` put 400,000 at 17:00 and 200,000 at 18:00.

**Cause.** Nodes compared only the feature version, so that machines could be patched one at a time. They also compared it beside their work, so a node that came back on another Java ran for a moment.

**Options.**

- Compare only the zones that a job names. A zone can come from a column, or from a user's function.
- Give every process the driver's `tzdb.dat`. That would keep all rolling patches, and is the better end state. But the JDK reads the file in two private classes, so it takes reflection on both, in executors and in programs' processes alike. It was not built.
- Check only executors, when they register. If the one patched node then won an election, it would refuse all the others.
- Check daemons when they join, and executors when they register. We chose this.

**Fix.** `JavaEdition` is the feature version with the version of the rules. A daemon that differs from an earlier member does not join, so it cannot become the driver.
An executor sends its edition when it registers, and `PinnedBackend` refuses one that differs from the driver's. That closes the moment of a returning node, and covers a JDK that is patched under a running daemon.

**Tests.** `MixedReleasesTest.aNodesEntryNamesItsTimeZoneRules` and `RegistrationTest`.

**Cost.** A patch of Java that changes the rules, which happens a few times a year, needs a stop of the whole pool.

**Not covered.** Python and shell commands use their machine's own `tzdata`.
