package carpool.spark.plan.portable

import scala.util.Try

import carpool.link.Digest
import carpool.spark.plan._
import carpool.spark.plan.jobs.{JobPlan, PlanRules}
import carpool.spark.plan.sharing.SharedScans
import org.apache.spark.sql.execution.SparkPlan

/**
 * A shuffle of a table that a script is expected to make.
 *
 * @param basis covers the table's segments and the script's settings. Only uses with the same share.
 * @param use an encoded [[ScanUse]], without the script's own operators
 */
final case class ForeseenScan(job: String, basis: Digest, use: Array[Byte])

/**
 * Lets scripts that are planned at different times, in different processes, share their shuffles. Each
 * gives [[SharedScans]] the same forecast, and so arrives at the same stages. A query reads one only
 * if it needs exactly what was foreseen, of the very segments that it has just found, so a forecast
 * that is wrong or out of date costs only bytes.
 */
object ScanForecast {

  /** @param readers by the id of each shared stage, the jobs that are expected to read it */
  final case class Sharing(shortcuts: Shortcuts, readers: Map[Digest, Seq[String]])

  /** @param query as Spark has planned it */
  def of(job: String, query: SparkPlan): Seq[ForeseenScan] = query.session.withActive {
    for {
      use <- usesIn(PlanRules.beforeCutting(query))
      bare = use.copy(exchange = use.exchange.copy(child = use.scan), steps = use.scan)
      encoded <- Try(PlanCodec.encode(bare)).toOption
      if encoded.tables.size == 1 && encoded.stages.isEmpty
    } yield ForeseenScan(job, basisOf(use), encoded.bytes)
  }

  /** @param forecast is asked for only if the query has a shuffle that could be shared */
  def sharing(query: SparkPlan, salt: String, forecast: => Seq[ForeseenScan]): Sharing =
    query.session.withActive {
      val physical = PlanRules.beforeCutting(query)
      val tables = usesIn(physical).map(use => basisOf(use) -> use.scan.snapshot).toMap
      val uses = for {
        foreseen <- if (tables.isEmpty) Nil else forecast
        table <- tables.get(foreseen.basis)
        encoded = PlanCodec.Encoded(foreseen.use, Seq(table), Nil)
        use <- Try(PlanCodec.decode[ScanUse](encoded)).toOption
      } yield foreseen.job -> use
      val shared = new SharedScans(Seq(SharedScans.Query(salt, physical, uses.map(_._2))), Nil)
      val readers = uses.flatMap { case (job, use) => shared.stageOf(use).map(_.id -> job) }
      Sharing(shared.shortcutsOf(physical), readers.distinct.groupMap(_._1)(_._2))
    }

  private def usesIn(physical: SparkPlan): Seq[ScanUse] =
    if (JobPlan.regroupsPartitions(physical) || Recursion.isIn(physical)) Nil
    else ScanUse.in(physical)

  private def basisOf(use: ScanUse): Digest = {
    val table = use.scan.snapshot
    val settings = PortableStage.settingsOf(use.exchange.session).map(_.toString)
    ((table.table.name +: table.segmentIds) ++ settings)
      .foldLeft(Digest.hasher)(_.putString(_))
      .finish
  }
}
