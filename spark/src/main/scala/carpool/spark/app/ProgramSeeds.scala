package carpool.spark.app

import java.security.SecureRandom
import java.util.SplittableRandom

import carpool.spark.plan.SeedsAndClock
import carpool.spark.programs.Interception
import com.google.common.cache.CacheBuilder
import org.apache.spark.carpool.DefaultSeeds
import org.apache.spark.sql.{functions, Column}
import org.apache.spark.sql.catalyst.analysis.FunctionRegistry
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Sample}
import org.apache.spark.sql.catalyst.trees.{CurrentOrigin, Origin}

/**
 * Has Spark draw the same seeds in each try of a program, so that a stage with `rand()` or a sample
 * keeps its name. `uuid()` and `randstr()` are left out: a try may skip the steps that are done, and
 * would then give other rows the same identifiers.
 */
private object ProgramSeeds {
  private val Replayed = Seq("rand", "random", "randn", "uniform", "shuffle")
  private val SeedOrVariable = """(?i)repeatable|[$][{]""".r

  /** The analyser copies a sample where it inlines a query. The copies have one origin. */
  private val sampleSeeds = CacheBuilder.newBuilder.weakKeys.build[Origin, java.lang.Long]()

  /** Call it before the program has a session. */
  def install(seed: Long): Unit = {
    val seeds = new SplittableRandom(seed)
    Seq(DefaultSeeds.ofRdds, DefaultSeeds.ofDataFrames).foreach(_.setSeed(seeds.nextLong()))
    SeedsAndClock.seedFunctions(FunctionRegistry.builtin, Replayed, () => draw())

    lazy val fresh = new SecureRandom
    val owner = functions.getClass
    val identifiers = Seq(owner.getMethod("uuid"), owner.getMethod("randstr", classOf[Column]))
    Interception.around(owner, identifiers) { call =>
      val own = functions.lit(fresh.nextLong())
      call.arguments.headOption.fold(functions.uuid(own)) { length =>
        functions.randstr(length.asInstanceOf[Column], own)
      }
    }
  }

  /** For `TABLESAMPLE` in a query's text. Without its origin, a sample is not seeded again. */
  def seedSamples(plan: LogicalPlan): LogicalPlan = plan.resolveOperators {
    case sample: Sample if SeedsAndClock.lacksASeed(sample) && !mayHideASeed(sample) =>
      val seed = sampleSeeds.get(sample.origin, () => Long.box(draw()))
      CurrentOrigin.withOrigin(Origin())(sample.copy(seed = seed))
  }

  /**
   * An origin has the text as it was written, but its places are those after Spark has filled in
   * variables and parameters. So they may miss the clause that gives the seed.
   */
  private def mayHideASeed(sample: Sample): Boolean =
    sample.origin.sqlText.exists(SeedOrVariable.findFirstIn(_).nonEmpty)

  private def draw(): Long = DefaultSeeds.ofDataFrames.nextLong()
}
