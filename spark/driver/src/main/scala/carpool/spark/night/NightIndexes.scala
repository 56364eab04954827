package carpool.spark.night

import scala.jdk.CollectionConverters._
import scala.util.control.NonFatal

import carpool.metadata.Pool
import carpool.metadata.index.IndexPolicy
import carpool.metadata.index.TableIndex
import carpool.metadata.jobs.{JobRecord, Night, Preparation}
import carpool.spark.plan.jobs.JobPlan
import carpool.spark.plan.sharing.Indexes
import carpool.spark.stage.KeptStage
import org.apache.spark.internal.Logging

/** Asks the register for a night's jobs. If it fails, they run without indexes. Every method blocks. */
private[night] final class NightIndexes(pool: Pool) extends Logging {

  def listFor(night: Night): Seq[TableIndex] = asked(night)(pool.indexes.list)

  /** Notes all the jobs' demands at once, so that a first night already reads the indexes that it pays for. */
  def demand(night: Night, jobs: Seq[(JobRecord, JobPlan)]): Seq[TableIndex] = asked(night) {
    val demands = jobs.filter(_._2.mayShareStages).flatMap { case (record, plan) =>
      // A job that failed with a shared scan is to find that scan's maps again.
      val isAlone = night.jobs.size == 1 && record.sharedStages == null
      Indexes
        .demands(Preparation.nameServed(record.job), plan.physical, plan.mayHaveStripes, isAlone)
    }
    val indexes = pool.indexes.demand(demands.asJava, System.currentTimeMillis).asScala
    val isForALoad = jobs.exists(job => Preparation.isForALoad(job._1.job))
    val bare = if (isForALoad) demands.filterNot(it => indexes.exists(_.table == it.table)) else Nil
    val founded = IndexPolicy.forALoad(bare.asJava, System.currentTimeMillis).asScala.map { it =>
      pool.indexes.declare(it.table, it.key, it.routing, it.columns, it.foundedAtMillis)
    }
    (indexes ++ founded).asJava
  }

  /** For the job's report: why it shuffles a table although that has an index by one of its keys. */
  def passedOver(night: Night, plan: JobPlan): Seq[String] = {
    val tables = plan.decisions.tableSegments.keySet.asScala.toSeq
    val indexes = asked(night)(tables.flatMap(pool.indexes.of(_).asScala).asJava)
    def isNear(verdict: Indexes.Verdict) =
      indexes.exists(it => it.table == verdict.table && verdict.key.exists(it.key.contains))
    if (indexes.isEmpty || !plan.mayShareStages) Nil
    else
      Indexes.verdicts(plan.physical, indexes).filter(isNear).distinct.collect {
        case Indexes.Verdict(table, key, Left(why)) =>
          s"its shuffle of $table by ${key.mkString(", ")} read no index, because $why"
      }
  }

  def tidy(): Unit = {
    val nowMillis = System.currentTimeMillis
    pool.indexes.tidy(() => pool.catalog.tables.asScala.map(_.name).toSet.asJava, nowMillis)
    pool.runGenerations.tidy(nowMillis)
  }

  private def asked(night: Night)(ask: => java.util.List[TableIndex]): Seq[TableIndex] =
    try if (night.share && KeptStage.isOn) ask.asScala.toSeq else Nil
    catch {
      case NonFatal(failure) =>
        logWarning(s"Night ${night.id} reads no index, since the register failed", failure)
        Nil
    }
}
