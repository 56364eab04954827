package carpool.spark.program

/**
 * An application's own process: a user's Spark program, on a local Spark context whose jobs are cut
 * into stages and shipped to a host (see [[shipped]]). See journal/applications.md.
 */
package object client
