/**
 * {@code carpool chaos}. A {@link carpool.chaos.testbed.Testbed} gives each node a network stack
 * and a disk of its own. {@link carpool.chaos.workload.Workload}'s clients use the pool through the
 * command line while the {@link carpool.chaos.faults.Nemesis} strikes. Both only record; the {@link
 * carpool.chaos.Checker} judges, from the history alone.
 */
package carpool.chaos;
