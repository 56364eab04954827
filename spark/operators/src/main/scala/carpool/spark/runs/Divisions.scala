package carpool.spark.runs

import java.io.IOException
import java.nio.file.{Files, Path}
import java.util.UUID
import java.util.concurrent.ConcurrentHashMap

import carpool.link.Digest
import carpool.planner.BlockSizes
import carpool.shuffle.health.StageFailure
import carpool.shuffle.protocol.{KeptRun, Messages, PartitionHandle}
import carpool.spark.columnar.BlockDecoder
import org.apache.spark.internal.Logging
import org.apache.spark.sql.types.StructType

/**
 * The [[Division]]s of one node. One serves every job that reads its stage, and goes when the stage
 * does. The files of a stage that is kept pass to the daemon as soon as they are whole. Thread-safe.
 */
private final class Divisions(node: RunHost) extends Logging {
  import Divisions._

  private val all = new ConcurrentHashMap[Key, Division]

  /** Whether it is too large for each of its partitions' readers to go through all of it. */
  def hasLargeShare(spec: PartitionSpec): Boolean = BlockSizes.isDivided(
    spec.sharePartitions.size,
    spec.shareBytes.toDouble,
    spec.jobs,
    java.lang.Long
      .getLong("carpool.share.bytes", BlockSizes.maxUndividedBytes(node.spec.memoryBytes))
  )

  /**
   * The division that makes the partition's runs of these inputs, and which of its outputs they are.
   * A small share has one for each partition, so that no task waits for another partition's sort.
   *
   * @param hasRoom is asked before a new one is begun
   */
  def find(spec: PartitionSpec, schema: StructType, inputs: Range, slice: Option[Slice])(
      hasRoom: => Boolean
  ): Option[(Division, Int)] = {
    val isWhole = hasLargeShare(spec)
    val slot = if (isWhole) BlockDecoder.ALL_SLOTS else spec.slot
    val key = Key(spec.share, slot, inputs.start, spec.sortedBy, slice.map(_.id))
    def known = Option(all.get(key)).filterNot(_.isDiscarded)
    def begin() = {
      val partitions = if (isWhole) spec.sharePartitions.toIndexedSeq else Vector(spec.partition)
      all.put(key, create(spec, schema, inputs, slice, slot, partitions))
      if (isWhole && inputs.start == 0)
        logInfo(
          s"${node.spec.name} divides share ${spec.share.partition} of stage ${spec.share.stage}"
        )
      all.get(key)
    }
    known
      .orElse(Option.when(hasRoom)(synchronized(known.getOrElse(begin()))))
      .map(_ -> (if (isWhole) spec.slot else 0))
  }

  /** Deletes what was made of the stages that the daemon has deleted, or all if need be. */
  def tidy(isDiskFull: Boolean): Unit = {
    val isHeld = scala.collection.mutable.Map.empty[Digest, Boolean]
    all.entrySet.removeIf { entry =>
      val stage = entry.getKey.share.stage
      if (isDiskFull || !isHeld.getOrElseUpdate(stage, node.holds(stage))) entry.getValue.discard()
      entry.getValue.isDiscarded
    }
  }

  private def create(
      spec: PartitionSpec,
      schema: StructType,
      inputs: Range,
      slice: Option[Slice],
      slot: Int,
      partitions: IndexedSeq[Int]
  ) = {
    val (scratch, disk) = node.scratchFor(spec.shareBytes)
    val folder = scratch.resolve(s"runs-${UUID.randomUUID()}")
    val kept = spec.kept.zip(slice)
    val names = partitions.map { partition =>
      kept.fold(Digest.hasher.putString(s"$folder $partition").finish) { case (slices, slice) =>
        slices.fileName(slice, partition)
      }
    }
    def open() = {
      val in = node.exchange.open(spec.share, inputs.start, inputs.end)
      in -> in.totalBytes
    }
    def keep(output: Int, file: Path, digest: Digest, rows: Long): Unit = for (
      (slices, slice) <- kept
    ) {
      val run = KeptRun.newBuilder
        .setKey(slice.keyIn(partitions(output)))
        .setFirstChunk(Messages.bytes(slice.firstChunk))
        .setChunks(slice.chunks)
        .setRows(rows)
        .setSpanChunks(slices.spans(slice.id).chunks)
        .setSpanHash(slices.spans(slice.id).hash)
        .setStage(Messages.bytes(slices.stage))
        .setShuffle(Messages.bytes(spec.share.stage))
        .setDigest(Messages.bytes(digest))
      try {
        node.exchange.keepRun(slices.family, run.build, file, disk)
        Files.delete(file)
      } catch {
        case e @ (_: IOException | _: StageFailure) =>
          logWarning(s"${node.spec.name} keeps no runs of ${spec.share}: $e")
      }
    }
    val part = partitions.size.toDouble / spec.sharePartitions.size
    val cutter = new RunCutter(schema, spec.sortedBy, slot, partitions.size, part, spec.stripeShift)
    new Division(folder, names, schema.size, cutter, () => open(), keep)
  }
}

private object Divisions {
  private final case class Key(
      share: PartitionHandle,
      slot: Int,
      firstInput: Int,
      sortedBy: Seq[Int],
      slice: Option[Digest]
  )
}
