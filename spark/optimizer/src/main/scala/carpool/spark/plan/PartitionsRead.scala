package carpool.spark.plan

import carpool.link.Digest
import carpool.metadata.spec.StoredFile
import org.apache.spark.sql.execution.{CoalesceExec, LeafExecNode, SparkPlan, UnionExec}
import org.apache.spark.sql.execution.joins.CartesianProductExec

/**
 * Foresees how Spark will divide chunks and earlier stages' partitions among a stage's inputs. Only
 * where those partitions are sent first depends on it, and never which rows a task reads.
 */
private[plan] object PartitionsRead {
  def by(plan: SparkPlan): IndexedSeq[Seq[Either[StoredFile, (Digest, Int)]]] = plan match {
    // A reply goes to its chunk's holders, whatever else is read with it.
    case StageScan(stage, _, _) if ToHolders.of(stage).nonEmpty =>
      Vector.fill(stage.partitions)(Nil)
    case StageScan(stage, _, _) => (0 until stage.partitions).map(p => Seq(Right(stage.id -> p)))
    case scan: ChunkScan => scan.snapshot.chunks.toVector.map(chunk => Seq(Left(chunk)))
    case _: StageBroadcast => Vector.empty
    case localRows: LeafExecNode => Vector.fill(localRows.execute().getNumPartitions)(Nil)
    case UnionExec(children) => children.toVector.flatMap(by)
    case CoalesceExec(most, child) =>
      val all = by(child)
      val count = math.min(most, all.size).max(1)
      def start(group: Int) = (group.toLong * all.size / count).toInt
      (0 until count).map(group => all.slice(start(group), start(group + 1)).flatten)
    case CartesianProductExec(left, right, _) =>
      val others = by(right)
      by(left).flatMap(one => others.map(one ++ _))
    case _ =>
      plan.children.map(by).foldLeft(IndexedSeq.empty[Seq[Either[StoredFile, (Digest, Int)]]]) {
        (some, more) =>
          some.zipAll(more, Nil, Nil).map { case (one, other) => one ++ other }
      }
  }
}
