package carpool.spark.explain

import java.nio.file.{Files, Path}

import scala.collection.mutable

import carpool.metadata.spec.StoredFile
import carpool.spark.{OneProcess, Reference}
import carpool.spark.columnar.Shares
import carpool.spark.plan.{Snapshot, Stage}
import carpool.spark.task.{BlockSource, RowSource, Sample}

/**
 * Runs stages as the reference does, but on a few of each table's chunks, and fetches no others.
 *
 * @param shareOf how much of a table to take. It takes one chunk at least.
 */
private final class Sampling(
    process: OneProcess,
    shareOf: Snapshot => Double,
    sharesOf: Stage => Shares
) extends Reference(
      process.store.downloadForCommand,
      Files.createTempDirectory(process.scratch, "sample")
    ) {
  private val runs = mutable.Map.empty[String, Seq[(Seq[RowSource], Sample)]]
  private var skipped = Set.empty[StoredFile]

  def bytes(stage: Stage): Long = run(stage).map(_._2.outputBytes).sum

  /** What the stage would give from all the chunks that it maps. */
  def bytesOfAllChunks(stage: Stage): Double = {
    val weights: Map[RowSource, Double] = stage.scans
      .map(_.snapshot)
      .flatMap { table =>
        val byDigest = weightsOf(table)
        chunksOf(table).map(file => super.chunk(file) -> byDigest(file.digest))
      }
      .toMap
    run(stage).map { case (sources, sample) =>
      sample.outputBytes * sources.collectFirst(weights).getOrElse(1.0)
    }.sum
  }

  /** Of a stage that has one partition. */
  def blocks(stage: Stage): Array[Byte] = {
    run(stage)
    fetch(stage)
  }

  /** For each stored byte of its tables. The fastest input counts, since the first ran cold code. */
  def cpuNanosPerByte(stage: Stage): Double = run(stage)
    .collect { case (Seq(Reference.FileSource(path, _)), sample) =>
      sample.cpuNanos.toDouble / Files.size(Path.of(path)).max(1)
    }
    .minOption
    .getOrElse(0)

  /** How many times their sample these tables are. */
  def scale(tables: Seq[Snapshot]): Double =
    tables.map(_.bytes).sum.max(1).toDouble / tables.flatMap(chunksOf).map(_.bytes).sum.max(1)

  /** So that the sample's blocks are as large as the real stage's will be. */
  override protected def shares(stage: Stage): Shares = sharesOf(stage)

  override def chunk(file: StoredFile): BlockSource =
    if (skipped(file)) Sampling.Skipped else super.chunk(file)

  private def run(last: Stage) = {
    for (stage <- last.lineage if !runs.contains(stage.id.hex)) {
      val tables = stage.scans.map(_.snapshot)
      skipped = tables.flatMap(_.chunks).toSet -- tables.flatMap(chunksOf)
      runs(stage.id.hex) = shuffle(stage, !_.contains(Sampling.Skipped))
    }
    runs(last.id.hex)
  }

  private def weightsOf(table: Snapshot) = ChunkSample.weights(table.chunks, shareOf(table))

  private def chunksOf(table: Snapshot): Seq[StoredFile] = {
    val weights = weightsOf(table)
    table.chunks.filter(chunk => weights.contains(chunk.digest))
  }
}

private object Sampling {
  case object Skipped extends BlockSource {
    override def open() = throw new IllegalStateException("this chunk is not in the sample")
  }
}
