package carpool.spark.task

import java.io.{IOException, InputStream}
import java.nio.file.Files
import java.util.UUID
import java.util.concurrent.ConcurrentHashMap

import carpool.metadata.spec.NodeSpec
import carpool.planner.BlockSizes
import org.apache.spark.TaskContext
import org.apache.spark.internal.Logging
import org.apache.spark.scheduler.carpool.Tasks
import org.apache.spark.sql.types.StructType

/**
 * The shares that one node has divided, because they are too large for each of their reducers to
 * read. Dividing only saves work: where it fails or has no room, a reducer reads the whole share. A
 * divided share serves every job that reads the stage, and goes when the stage does. Thread-safe.
 */
private final class DividedShares(
    node: NodeSpec,
    folders: () => NodeFolders,
    lastKnownFolders: () => NodeFolders,
    freeDiskBytes: () => Long
) extends Logging {
  private val shares = new ConcurrentHashMap[AnyRef, (PartitionSource, DividedShare)]

  /** The partition's own blocks with these columns, or none if the task should read its whole share. */
  def open(
      source: PartitionSource,
      schema: StructType,
      columns: Array[Int],
      task: TaskContext
  ): Option[InputStream] =
    find(source, schema).flatMap { share =>
      try
        Option.when(share.divide(() => Tasks.throwIfStopped(task))) {
          share.open(source.slot, columns, Tasks.countInput(task, _))
        }
      catch {
        case e: IOException =>
          logWarning(s"${node.name} could not divide a share of stage ${source.share.stage}", e)
          None
      }
    }

  /** Deletes what was divided of the stages that the daemon has deleted, or all if need be. */
  def sweep(isDiskFull: Boolean): Unit = shares.values.removeIf { case (source, share) =>
    if (isDiskFull || Files.notExists(lastKnownFolders().stages.find(source.share.stage.hex)))
      share.discard()
    share.isDiscarded
  }

  private def find(source: PartitionSource, schema: StructType): Option[DividedShare] = {
    def known = Option(shares.get(source.share)).map(_._2).filterNot(_.isDiscarded)
    def start() = {
      val folder =
        folders().spills.choose(source.shareBytes).resolve(s"divided-${UUID.randomUUID()}")
      val share = new DividedShare(folder, schema, source.sharePartitions, () => source.open())
      logInfo(
        s"${node.name} divides share ${source.share.partition} of stage ${source.share.stage}"
      )
      shares.put(source.share, source -> share)
      share
    }
    if (!isLarge(source)) None
    else
      known.orElse {
        // Room is left for the reducers' spills and outputs.
        Option.when(freeDiskBytes() > 3 * source.shareBytes)(synchronized(known.getOrElse(start())))
      }
  }

  private def isLarge(source: PartitionSource) = BlockSizes.isDivided(
    source.sharePartitions,
    source.shareBytes.toDouble,
    source.jobs,
    java.lang.Long.getLong("carpool.share.bytes", BlockSizes.maxUndividedBytes(node.memoryBytes))
  )
}
