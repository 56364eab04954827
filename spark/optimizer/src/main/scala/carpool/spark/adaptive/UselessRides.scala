package carpool.spark.adaptive

import carpool.spark.adaptive.Decision.Made
import carpool.spark.plan.{Draft, Shortcuts}
import carpool.spark.task.InputCountExec
import org.apache.spark.sql.catalyst.expressions.{EqualTo, Literal, Pmod, XxHash64}
import org.apache.spark.sql.execution.{FilterExec, SparkPlan}

/**
 * Leaves a partial aggregate on a shared shuffle only if samples show that it shrinks far more there
 * than in the table's chunks. That changes no byte, so it is not recorded. See
 * journal/aggregate-rides.md.
 */
private[spark] object UselessRides {

  /** An aggregate that leaves less of a chunk sends too little to wait for a shared stage. */
  private val MinGroupsPerRow = 0.1

  /** A shuffle of the table can be coded and kept, and one of a shared stage's rows cannot. */
  private val MinGain = 4

  /** Of a shuffle with few partitions, one key in so many is sampled, with all its rows. */
  private val KeysPerSample = 32L

  def apply(context: AdaptiveContext): Decision[Draft] = {
    val rides = context.draft.shortcuts.aggregates
    Decision.all(rides.map(pays(_, context))).map { verdicts =>
      val useless = rides.zip(verdicts).collect { case (ride, false) => ride.keys }
      if (useless.isEmpty) context.draft
      else context.draft.withShortcuts(context.draft.shortcuts.withoutAggregatesOn(useless))
    }
  }

  private def pays(ride: Shortcuts.Aggregate, context: AdaptiveContext): Decision[Boolean] = {
    def groups(sample: SparkPlan, weight: Double) = {
      val counts = InputCountExec(sample)
      val scale = context.scaleOf.fold(weight)(_(context.draft.gather(counts)))
      context.rowsOf(counts).map(_.map(_.getLong(1)).sum * scale)
    }
    val tableRows = ride.table.snapshot.chunks.map(_.rows).sum.toDouble
    ChunkSample.ofTable(ride.table).fold[Decision[Boolean]](Made(false)) { chunks =>
      groups(ride.over(chunks), tableRows / chunks.snapshot.chunks.map(_.rows).sum.max(1)).flatMap {
        own =>
          if (own < MinGroupsPerRow * tableRows) Made(false)
          else {
            val (sample, weight) = SomeInputsExec.stepFor(ride.keys.partitions) match {
              case _ if context.scaleOf.nonEmpty => (ride.over(ride.shuffle), 1)
              case Some(step) => (SomeInputsExec(step, ride.over(ride.shuffle)), step)
              case None => (ride.over(someKeys(ride)), KeysPerSample.toInt)
            }
            groups(sample, weight.toDouble).map(_ * MinGain <= own)
          }
      }
    }
  }

  private def someKeys(ride: Shortcuts.Aggregate): SparkPlan = {
    val keys = ride.keys.columns.map(key => ride.table.output(ride.table.columns.indexOf(key)))
    FilterExec(EqualTo(Pmod(new XxHash64(keys), Literal(KeysPerSample)), Literal(0L)), ride.shuffle)
  }
}
