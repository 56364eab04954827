/**
 * Runs SQL jobs on a pool and on stock Spark, and compares the answers. The classes in {@code
 * stock} run in a process of their own, which has Spark's jars and none of Carpool's. The two sides
 * meet in a {@link carpool.system.sqltests.JobFolder}. See journal/stock-sql.md.
 */
package carpool.system.sqltests;
