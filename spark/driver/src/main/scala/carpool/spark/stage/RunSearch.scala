package carpool.spark.stage

import scala.collection.immutable.BitSet
import scala.concurrent.Future
import scala.jdk.CollectionConverters._

import carpool.link.{Digest, Meter}
import carpool.metadata.catalog.Table
import carpool.shuffle.protocol.{KeptRun, Messages}
import carpool.spark.kept.{Family, NamedChunk, RunDirectory, SliceCover}
import carpool.spark.plan.{IndexStage, Stage}
import carpool.spark.runs.Slice
import carpool.spark.stage.context.StageContext
import org.slf4j.LoggerFactory

/** Decides which of the runs that the nodes keep a stage may read. For the loop. */
private final class RunSearch(
    podContext: StageContext,
    stage: Stage,
    family: Family,
    control: Meter
) {
  import RunSearch._
  import podContext.{background, onLoop}

  private val own = stage.scans.head.snapshot.places

  /** A job that reads only some folders of an index can use slices that have other folders too. */
  private lazy val wholeTable = Some(stage).collect {
    case index: IndexStage if index.mayHaveOtherChunks => Family.allChunksOf(index)
  }

  def cover(options: KeptStage.Options): Future[Cover] = for {
    names <- background(FamilyNames.current(podContext, family.id))
    found <-
      if (options.mayReuse) reusing(names) else afresh(names, _.without(family, options.salt))
  } yield found

  private def reusing(names: FamilyNames): Future[Cover] = for {
    unfinished <- background(podContext.stageJournal.stages())
    directory <- listed(names) { run =>
      run.getKey.getPartition >= stage.partitions || isOfAnEarlierTry(unfinished)(run)
    }
    slices = directory.slices
    _ <- background(slices.filter(hasLeftTheTable)).flatMap(directory.drop)
    // The other partitions of such a slice are shuffled again when they are first asked for.
    common = directory.slices.filter(2 * directory.partitionsWith(_) >= stage.partitions)
    found <- background(Some(coverBy(common, names, directory)).filter(hasAllItsRows))
    sound <- found.map(Future.successful).getOrElse {
      log.warn(s"The kept runs of '$stage' have other rows than its chunks, and are given up")
      afresh(names, _.withoutAll(s"the rows of ${names.id}"))
    }
  } yield sound

  /** Only the new names keep the old runs from being read. Deleting them saves room. */
  private def afresh(before: FamilyNames, giveUp: FamilyNames => FamilyNames): Future[Cover] = for {
    names <- background(giveUp(before))
    old <- listed(before)(_ => false)
    slices = old.slices
    givenUp <- background {
      if (names.id != before.id) slices
      else slicesWithOwnChunks(before, slices).diff(slicesWithOwnChunks(names, slices))
    }
    _ <- old.drop(givenUp)
    // A node protects a family from eviction once it has been asked for it.
    directory <- if (names.id == before.id) Future.successful(old) else listed(names)(_ => true)
    found <- background(coverBy(Nil, names, directory))
  } yield found

  private def listed(names: FamilyNames)(isIgnored: KeptRun => Boolean): Future[RunDirectory] = {
    val directory = new RunDirectory(podContext.pod, names.id, control)
    directory.load(isIgnored).map(_ => directory)
  }

  private def slicesWithOwnChunks(names: FamilyNames, slices: Seq[Slice]): Seq[Slice] = {
    val wanted = if (wholeTable.isEmpty) family.chunks.indices.to(BitSet) else own
    SliceCover.having(names.of(wholeTable.getOrElse(family.chunks)), wanted, slices)
  }

  /** It takes all of any kept slice that the job needs a part of. The job's filter drops the rest. */
  private def coverBy(kept: Seq[Slice], names: FamilyNames, directory: RunDirectory): Cover = {
    val (places, chunks) = (if (kept.isEmpty) None else wholeTable.map(names.of)) match {
      case Some(all) =>
        val places = SliceCover.withWholeSlices(all, own, kept).toIndexedSeq
        places -> places.map(all)
      case None => own.toIndexedSeq -> names.of(family.chunks)
    }
    Cover(places, chunks, SliceCover.of(chunks, kept, MinRunRows * stage.partitions), directory)
  }

  /** An index has each row of its chunks once. Other stages may filter, fold or repeat theirs. */
  private def hasAllItsRows(cover: Cover): Boolean =
    !stage.isInstanceOf[IndexStage] || cover.parts.filter(_.isKept).forall { part =>
      val rows = part.chunks.map(cover.chunks(_).rows).sum
      cover.directory.mayHaveRows(part.slice, rows, stage.partitions)
    }

  /**
   * An earlier try of this very stage has left its map outputs, and the runs of only some partitions.
   * Without those runs this try arrives at the same shuffle, and maps nothing again.
   */
  private def isOfAnEarlierTry(unfinished: Set[Digest])(run: KeptRun) =
    Messages.digest(run.getStage) == stage.id && unfinished(Messages.digest(run.getShuffle))

  /**
   * Jobs with other filters on partition columns share the family, so a slice that this stage cannot use
   * may serve one of them. It stays until it expires, unless its first chunk has left the table. A chunk
   * that the stage's snapshot lacks may instead have been appended since. The test may block.
   */
  private def hasLeftTheTable: Slice => Boolean = {
    def chunksOf(table: Table) = table.chunks.asScala.map(_.digest).toSet
    val asRead = stage.scans.head.snapshot.table
    val inSnapshot = chunksOf(asRead)
    lazy val inLatest = podContext.latestTable(asRead.name).map(chunksOf)
    slice => !inSnapshot(slice.firstChunk) && !inLatest.exists(_(slice.firstChunk))
  }
}

private[stage] object RunSearch {
  private val log = LoggerFactory.getLogger(classOf[RunSearch])

  /** Slices are joined until their runs have about so many rows. */
  private val MinRunRows = 256L

  /** @param places in the table, of the `chunks` that the `parts` cover */
  final case class Cover(
      places: IndexedSeq[Int],
      chunks: IndexedSeq[NamedChunk],
      parts: IndexedSeq[SliceCover.Part],
      directory: RunDirectory
  )
}
