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

  /**
   * A node gets one for its maps and one for each job that reads the stage. The number of those jobs
   * must not change the choice, or a rerun of one of them would not find its maps.
   */
  private val CopiesPerNode = 8
}
