/**
 * Codebooks: entropy tables that are trained once for a stage, and shared by all of its blocks.
 *
 * <p>An ordinary block carries its own dictionaries and tables. On a wide pod a block has a few
 * hundred rows, and those take a third of it. With a {@link
 * carpool.spark.columnar.codebook.Codebook} a block carries none. Each value becomes one or more
 * <em>symbols</em>, which a range coder writes with the probabilities that they had in a sample.
 * Any value can be written, whether or not the sample had it. journal/codebooks.md has the
 * measurements.
 */
package carpool.spark.columnar.codebook;
