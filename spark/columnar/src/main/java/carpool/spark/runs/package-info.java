/**
 * Sorted runs: the form in which an owner stores a shuffle's rows for its reducers, and for later
 * nights.
 *
 * <p>A <em>run</em> is some of one partition's rows, in columns, stably sorted by the shuffle's key
 * alone. A {@code Division} makes the runs of one share from its verified pieces, and a {@code
 * RunFile} has those of one partition and one slice. A reducer merges them ({@code NodeRuns}), so
 * rows with equal keys reach it in the order of their chunks, however the runs were cut. See
 * journal/sorted-runs.md.
 */
package carpool.spark.runs;
