package carpool.spark.adaptive

import carpool.spark.adaptive.Decision.Made
import carpool.spark.plan.Draft

/**
 * Gives a sort its own shuffle if its leading key is too uneven for stripes. The shared shuffle then
 * goes by a hash, from which the sort could not write its files. See journal/key-stripes.md.
 */
private[spark] object UnevenStripes {

  def apply(context: AdaptiveContext): Decision[Draft] = {
    val draft = context.draft
    // A sample of a few chunks has gaps that the table has not.
    draft.sortsByStripes.filter(_ => context.scaleOf.isEmpty).fold[Decision[Draft]](Made(draft)) {
      column =>
        context.rowsOf(context.draft.sampleOf(column)).map { sample =>
          if (column.stripes(sample).nonEmpty) draft else draft.sortingByRanges
        }
    }
  }
}
