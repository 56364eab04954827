package carpool.spark.program

/**
 * The host's side of an application: a user's own Spark program, which runs in a process of its own
 * (see [[app]]) and ships its stages as bytes. The host, a driver or the reference, orders them like
 * any others and never opens them. Only tasks do. See journal/applications.md.
 */
package object protocol
