package carpool.spark.stage

import carpool.planner.BlockSizes
import carpool.spark.columnar.CodebookSample

/**
 * Whether a stage can afford a codebook. Its sample and its copies cross the link and are no part of
 * the computed load, so P6 holds only where they are small beside that load.
 *
 * @param firstBytes for some evenly spread inputs, what their first rows take in ordinary blocks
 * @param inputs how many the stage has
 * @param load the least part of the stage's bytes that crosses the link, at any r
 */
private[spark] final case class CodebookBudget(firstBytes: Seq[Long], inputs: Int, load: Double) {
  import CodebookBudget._

  /** The largest input is not believed, because a filter may pass the rows of that one alone. */
  private val loadBytes = (firstBytes.sum - firstBytes.max).toDouble / firstBytes.size * inputs *
    BlockSizes.CODEBOOK_RELATIVE_BYTES * load

  def allowsSample: Boolean = loadBytes > 0 &&
    firstBytes.map(_.min(CodebookSample.BYTES_PER_INPUT)).sum <= MaxSamplePart * loadBytes

  def allowsCopies(codebookBytes: Int, nodes: Int): Boolean =
    codebookBytes.toDouble * CopiesPerNode * nodes <= MaxCopiesPart * loadBytes
}

private[spark] object CodebookBudget {
  private val MaxSamplePart = 0.1
  private val MaxCopiesPart = 0.2

  /** One for its resident executor, and one for a program's. */
  private val CopiesPerNode = 2
}
