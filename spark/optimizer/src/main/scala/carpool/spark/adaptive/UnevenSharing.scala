package carpool.spark.adaptive

import carpool.spark.plan.{Draft, Shortcuts}

/**
 * Keeps a job off a shared shuffle by fewer keys than its own, if one of those is hot. Sharing changes
 * no byte, so this is not recorded. See journal/sharing.md.
 */
private[spark] object UnevenSharing {

  /** A shuffle of its own costs the job as much as several mean tasks, and some seconds at least. */
  private val MaxOverMean = 3
  private val MaxOverMinRows = 10

  def apply(context: AdaptiveContext): Decision[Draft] = {
    val draft = context.draft
    val maxRows = MaxOverMinRows * context.minRows.toDouble
    def ifUneven(keys: Shortcuts.Keys) =
      KeyCounts.ofTable(keys.table, keys.columns, keys.partitions, context).map { counts =>
        val mean = counts.rows / keys.partitions
        Option.when(counts.maxRowsOfAKey > maxRows.max(MaxOverMean * mean))(keys)
      }
    val large = draft.shortcuts.byFewerKeys.filter(_.table.plannedRows > maxRows)
    Decision.all(large.map(ifUneven)).map(_.flatten).map { uneven =>
      if (uneven.isEmpty) draft else draft.without(uneven)
    }
  }
}
