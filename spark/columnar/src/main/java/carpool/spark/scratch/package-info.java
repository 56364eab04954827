/**
 * Checks on the temporary files that a process writes and reads again. A disk may change any of
 * them, so a checksum is taken before the bytes leave memory. journal/promises.md lists them.
 */
package carpool.spark.scratch;
