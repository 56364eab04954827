package carpool.spark.plan

import carpool.spark.Settings
import org.apache.spark.{Partition, TaskContext}
import org.apache.spark.carpool.Internals
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.internal.SQLConf

/**
 * What an SQL job has `SET`. Spark reads some settings only as a task runs, so a plan doesn't show
 * them: they are part of each stage's id, and go along with its tasks.
 */
private final case class JobSettings(values: Map[String, String]) {
  def identity: Seq[(String, String)] = values.toSeq.sorted

  def around(rows: RDD[InternalRow]): RDD[InternalRow] =
    if (values.isEmpty) rows else new JobSettings.InForce(rows, values)
}

private object JobSettings {

  /** In a session, each of the job's own settings is repeated under this. */
  private val Mark = "carpool.set."

  def of(session: SparkSession): JobSettings = JobSettings(session.conf.getAll.collect {
    case (key, value) if key.startsWith(Mark) => key.stripPrefix(Mark) -> value
  })

  /** Passes over those that tune a cluster or its shuffles, which are the pool's business. */
  def set(session: SparkSession, key: String, value: String): Unit = {
    val isThePools = (Settings.Sql -- Settings.Free).contains(key) ||
      key == SQLConf.SHUFFLE_PARTITIONS.key || SQLConf.isStaticConfigKey(key)
    if (key.startsWith("spark.sql.") && !isThePools) {
      session.conf.set(key, value)
      session.conf.set(Mark + key, value)
    }
  }

  private final class InForce(rows: RDD[InternalRow], values: Map[String, String])
      extends RDD[InternalRow](rows) {
    override protected def getPartitions: Array[Partition] = firstParent[InternalRow].partitions

    override def compute(split: Partition, task: TaskContext): Iterator[InternalRow] = {
      values.foreach { case (key, value) => Internals.propertiesOf(task).setProperty(key, value) }
      firstParent[InternalRow].iterator(split, task)
    }
  }
}
