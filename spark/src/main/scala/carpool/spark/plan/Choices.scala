package carpool.spark.plan

import java.nio.charset.StandardCharsets.UTF_8

import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.metadata.jobs.PlanChoices
import carpool.metadata.jobs.PlanChoices.Choice
import carpool.spark.common.Settings
import carpool.spark.task.Router
import org.apache.spark.SPARK_VERSION
import org.apache.spark.sql.catalyst.expressions.{BoundReference, ToPrettyString}

/** Gathers what a job's stages chose as they were bound, for its recorded plan. */
object Choices {
  private val MaxValueChars = 200

  /** Differs between builds whose bytes may differ for the same plan. */
  val Engine: String =
    s"Spark $SPARK_VERSION, format ${Digest.of(Settings.Identity.getBytes(UTF_8)).hex.take(8)}"

  def of(plan: JobPlan, stages: Seq[(Stage, Stage.Bound)]): PlanChoices = {
    val bounds = stages.collect { case (stage, Stage.Bound(_, range: Router.ByRange, _, _, _)) =>
      new Choice(s"$stage", plan.physical.session.withActive(shown(range)).asJava)
    }
    val splits = for {
      (stage, bound) <- stages
      hashes <- bound.hotKeys.distinct
    } yield new Choice(s"$stage", hashes.map(_.toString).asJava)
    new PlanChoices(Engine, plan.partitions, bounds.asJava, splits.asJava)
  }

  private def shown(range: Router.ByRange): Seq[String] = {
    val keys = range.order.zipWithIndex.map { case (key, position) =>
      ToPrettyString(BoundReference(position, key.dataType, nullable = true), Some("UTC"))
    }
    range.bounds.toSeq.map { bound =>
      val text = keys.map(_.eval(bound)).mkString(", ")
      val start = text.codePoints.limit(MaxValueChars).toArray
      new String(start, 0, start.length)
    }
  }
}
