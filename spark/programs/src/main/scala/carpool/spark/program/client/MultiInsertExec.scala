package carpool.spark.program.client

import carpool.spark.lake.Metastore
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.execution.{SparkPlan, UnionExec}
import org.apache.spark.sql.execution.command.{DataWritingCommandExec, ExecutedCommandExec}
import org.apache.spark.sql.execution.datasources.v2.V2CommandExec

/** Runs the `INSERT`s of one statement in order. Those to the pool's tables commit together. */
private final case class MultiInsertExec(children: Seq[SparkPlan]) extends SparkPlan {
  @transient private lazy val result: Array[InternalRow] = {
    if (Metastore.isInUse) children.tail.foreach(listFiles)
    Application.current.writes.asOneStatement(session)(children.foreach(_.executeCollect()))
    Array.empty
  }

  /** A query lists its files when its RDD is made, and keeps that RDD. See `InsertOrder`. */
  private def listFiles(insert: SparkPlan): Unit =
    insert.collectFirst { case query: PoolExec => query }.foreach(_.execute().partitions)

  override def output: Seq[Attribute] = Nil
  override def executeCollect(): Array[InternalRow] = result
  override protected def doExecute(): RDD[InternalRow] = sparkContext.parallelize(result.toSeq, 1)

  override protected def withNewChildrenInternal(others: IndexedSeq[SparkPlan]): SparkPlan =
    copy(children = others)
}

private object MultiInsertExec {

  /** Prepares each command of a statement by itself. Spark plans several as a union. */
  def around(plan: SparkPlan)(prepare: SparkPlan => SparkPlan): SparkPlan = plan match {
    case UnionExec(inserts) if inserts.forall(isCommand) => MultiInsertExec(inserts.map(prepare))
    case _ => prepare(plan)
  }

  private def isCommand(plan: SparkPlan) = plan match {
    case _: V2CommandExec | _: ExecutedCommandExec | _: DataWritingCommandExec => true
    case _ => false
  }
}
