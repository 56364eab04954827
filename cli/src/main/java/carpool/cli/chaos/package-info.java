/**
 * {@code carpool chaos}. A {@link carpool.cli.chaos.Testbed} gives each node a network stack and a
 * disk of its own. {@link carpool.cli.chaos.Workload}'s clients use the pool through the command
 * line while the {@link carpool.cli.chaos.Nemesis} strikes. Both only record; the {@link
 * carpool.cli.chaos.Checker} judges, from the history alone.
 */
package carpool.cli.chaos;
