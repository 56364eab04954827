package carpool.spark.plan

import java.util.SplittableRandom

import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.FunctionIdentifier
import org.apache.spark.sql.catalyst.analysis.UnresolvedSeed
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.trees.TreePattern.CURRENT_LIKE
import org.apache.spark.sql.types.TimestampType

/**
 * Spark draws new random seeds and reads the clock each time it plans a query. A restarted job would
 * then have other stages, and could reuse none of its maps. So both are fixed for the job's night.
 */
private object SeedsAndClock {
  private val RandomFunctions =
    Seq("rand", "random", "randn", "randstr", "uniform", "uuid", "shuffle")

  /** Call it on the job's own session. Calls that give no seed of their own get one from `seed`. */
  def seedFunctions(session: SparkSession, seed: Long): Unit = {
    val (functions, seeds) = (session.sessionState.functionRegistry, new SplittableRandom(seed))
    for (id <- RandomFunctions.map(FunctionIdentifier(_))) {
      val seeded = functions.lookupFunctionBuilder(id).get.andThen {
        case call: ExpressionWithRandomSeed if call.seedExpression == UnresolvedSeed =>
          call.withNewSeed(seeds.nextLong())
        case other => other
      }
      functions.registerFunction(id, functions.lookupFunction(id).get, seeded)
    }
  }

  def readsTheClock(analysed: LogicalPlan): Boolean = analysed.containsPattern(CURRENT_LIKE)

  /** The same query, as it would be at this time. */
  def at(analysed: LogicalPlan, micros: Long): LogicalPlan = {
    val now = Literal(micros, TimestampType)
    analysed.transformDownWithSubqueries { case operator =>
      operator.transformExpressions {
        case _: CurrentTimestamp | _: Now => now
        case today: CurrentDate => Cast(now, today.dataType, today.timeZoneId)
        case local: LocalTimestamp => Cast(now, local.dataType, local.timeZoneId)
      }
    }
  }
}
