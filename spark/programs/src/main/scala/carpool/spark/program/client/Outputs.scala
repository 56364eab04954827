package carpool.spark.program.client

import scala.collection.mutable
import scala.util.Using

import carpool.metadata.jobs.ApplicationSpec
import carpool.spark.output.ParquetPart
import carpool.spark.program.protocol.Request
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.SQLExecution

/** Enters a program's writes in its job's output, each under a name of its own. Thread-safe. */
private final class Outputs(application: Application) {
  import application.launch

  private val targetsByName = mutable.Map.empty[String, String]

  /** Gives `write` a name like that of its target. What it has entered stays only if it returns. */
  def named(target: String)(write: String => Unit): Unit = {
    val plain = target.replaceAll("[^A-Za-z0-9_=-]", "_")
    val name = synchronized {
      val names = Iterator(plain) ++ Iterator.from(2).map(n => s"$plain.$n")
      val fresh = names.find(it => !targetsByName.contains(it) && !Outputs.OwnNames(it)).get
      targetsByName(fresh) = target
      fresh
    }
    var stays = false
    try {
      write(name)
      stays = true
    } finally if (!stays) withdraw(name)
  }

  def withdraw(name: String): Unit = {
    application.host(Request.Withdraw(name))
    synchronized(targetsByName -= name)
  }

  /**
   * Writes a query's rows as Parquet files, of which the pool keeps two copies.
   *
   * @param countsRows whether the program's listeners should hear that they were written
   * @param isDivided see [[Outputs.executing]]
   * @param isCopy whether the rows are for another writer, which says itself whether two columns may
   *   have one name
   * @param isOutput false if the caller will withdraw them
   */
  def publish(
      session: SparkSession,
      query: LogicalPlan,
      name: String,
      countsRows: Boolean = true,
      isDivided: Boolean = false,
      isCopy: Boolean = false,
      isOutput: Boolean = true
  )(deliver: Parts => Unit): Unit = application.holdingFiles {
    ParquetPart.check(if (isCopy) ParquetPart.withDistinctNames(query.schema) else query.schema)
    val (stage, files) = Outputs.executing(session, query, isDivided) { rows =>
      rows.lastStage -> application.actions.publish(rows.lastStage, name, countsRows && isOutput)
    }
    if (isOutput && launch.isReplayOnPod && !launch.replay.get.hasWritten(name, files))
      throw Replay.newWrite(synchronized(targetsByName(name)))
    val written = ParquetPart.withDistinctNames(stage.schema)
    Using.resource(new Parts(session, query.output, written, files, application.downloadPart))(
      deliver
    )
  }
}

private object Outputs {

  /** The files that `get` puts beside the writes' folders. No write's name begins with a dot. */
  private val OwnNames = Set(ApplicationSpec.PRINTED, "_SUCCESS")

  /**
   * Plans a query whose rows are saved. It is an execution of its own, at whose end Spark hands out
   * what was observed.
   *
   * @param isDivided whether each partition becomes a file in every folder or bucket that it has rows
   *   for. A reply would multiply those files, since it leaves each key's rows in all chunks.
   */
  def executing[T](session: SparkSession, query: LogicalPlan, isDivided: Boolean)(
      write: PoolExec => T
  ): T = {
    val planned = session.sessionState.executePlan(query)
    SQLExecution.withNewExecutionId(planned, Some("save")) {
      val rows = PoolExec.of(planned.executedPlan)
      write(if (isDivided) rows else rows.asWritten)
    }
  }
}
