package carpool.spark.driver

import scala.concurrent.Future
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._
import scala.util.Try

import carpool.pool.{Decisions, Job, JobRecord, Night, Output, Table}
import carpool.spark.plan.{JobPlan, Snapshot}

/** Plans jobs on the tables as they are now, and tells which need not run at all. */
private final class JobPlanner(cluster: Cluster) {
  import cluster.onLoop

  private val journal = cluster.pool.journal
  private val quarantine = new Quarantine(cluster)

  /** A job that can't be planned fails alone. */
  def plan(night: Night, records: Seq[JobRecord]): Future[Seq[Try[JobPlan]]] =
    cluster
      .background(cluster.pool.catalog.tables.asScala.toSeq.map(JobPlanner.asSeenBy(cluster, _)))
      .flatMap { loaded =>
        quarantine.each(records) { record =>
          val tables = journal.tablesOf(record.job, loaded.asJava).asScala.toSeq
          JobPlan(cluster.session, record.job, tables, decide(night, record, _))
        }
      }

  /** Blocks. Nobody knows which tables an application will read, so it is sized for any. */
  def decideForApplication(night: Night, record: JobRecord): Decisions = {
    val all = cluster.pool.catalog.tables.asScala.toSeq.map(new Snapshot(_))
    decide(night, record, java.util.Map.of(), all)
  }

  private def decide(night: Night, record: JobRecord, tables: Seq[Snapshot]): Decisions =
    decide(night, record, JobPlan.segmentsOf(tables), tables)

  /** Earlier decisions stand while the tables do, so that a second attempt has the same stages. */
  private def decide(
      night: Night,
      record: JobRecord,
      segments: java.util.Map[String, java.util.List[String]],
      tables: Seq[Snapshot]
  ): Decisions = {
    val earlier = Option(record.decisions).filter(_.tableSegments == segments)
    val salt = earlier.map(_.salt).filter(salt => !night.again || salt.startsWith(night.id))
    new Decisions(
      earlier.fold(Snapshot.partitionsFor(tables, cluster.cores))(_.partitions),
      salt.getOrElse(if (night.again) night.id else ""),
      segments
    )
  }

  /** Is the job's last output what this plan would give, and are all its files still safe? */
  def stillHolds(output: Option[Output], plan: JobPlan): Future[Boolean] =
    output.filter(_.fingerprint == plan.stages.id.hex).fold(Future.successful(false)) { same =>
      val checks = same.files.asScala.toSeq.map { file =>
        val copies = file.holders.asScala.toSeq.map { node =>
          cluster.store.verify(node, file.digest).asScala.map(_.booleanValue).recover(_ => false)
        }
        Future.sequence(copies).map(_.count(identity) >= 2)
      }
      Future.sequence(checks).map(_.forall(identity))
    }

  /**
   * Blocks. Are the jobs that it needs complete, and their outputs as they were?
   *
   * @param loadedToo whether to ask the same of its other tables
   */
  def inputsAreUnchanged(job: Job, decisions: Decisions, loadedToo: Boolean): Boolean =
    job.needs.values.asScala.forall(journal.job(_).get.state == JobRecord.State.COMPLETE) && {
      val now = journal.tablesOf(job, cluster.pool.catalog.tables).asScala
      // A program may itself have changed the other tables that it read.
      def matters(table: String) =
        job.needs.containsKey(table) || loadedToo && job.kind != Job.APPLICATION
      decisions.tableSegments.asScala.view.filterKeys(matters).forall { case (name, ids) =>
        now.exists(table => table.name == name && table.segments.asScala.map(_.id) == ids.asScala)
      }
    }
}

private object JobPlanner {

  /** Of a table that the pod does not store, its nodes borrow the chunks that they need. */
  def asSeenBy(cluster: Cluster, table: Table): Table =
    table.inPod(cluster.pool.spec, cluster.podId).orElse(table)
}
