package carpool.spark.stage

import scala.collection.mutable
import scala.concurrent.Future

import carpool.link.Digest
import carpool.spark.plan.{IndexStage, Stage}
import carpool.spark.stage.context.StageContext

/**
 * Knows which stages will read each claimed stage, and chooses its [[Destinations]] from them. The
 * choice is made once, when the stage or one that is read with it is first prepared.
 */
private[spark] final class StageReaders(podContext: StageContext) {
  import podContext.onLoop

  private final class Entry(val partitions: Int, val isIndex: Boolean) {
    val readers = mutable.Map.empty[Digest, Stage]
    var chosen = Option.empty[Future[Destinations]]
  }

  private val entries = mutable.Map.empty[Digest, Entry]

  /** @param readers those that are known already. A program's become known as they are added. */
  def add(stage: Stage, readers: Seq[Stage]): Unit = {
    entries.getOrElseUpdate(stage.id, new Entry(stage.partitions, stage.isInstanceOf[IndexStage]))
    for {
      reader <- stage +: readers
      read <- reader.inputs
      entry <- entries.get(read.id) if entry.chosen.isEmpty
    } entry.readers(reader.id) = reader
  }

  def retain(isClaimed: Digest => Boolean): Unit = entries.filterInPlace((id, _) => isClaimed(id))

  def destinationsOf(stage: Stage): Future[Destinations] = entries.get(stage.id) match {
    case None => Future.successful(Destinations.usual(stage.partitions))
    case Some(entry) =>
      if (entry.chosen.isEmpty) choose(stage.id)
      entry.chosen.get
  }

  private def turnsByNode: Map[Int, Int] = {
    podContext.refreshPairs()
    ShareRules.of(podContext).firstTurns
  }

  private def choose(first: Digest): Unit = {
    val linked = mutable.Map.empty[Digest, Entry]
    val readers = mutable.Map.empty[Digest, Stage]
    def visit(id: Digest): Unit =
      entries.get(id).filterNot(_ => linked.contains(id)).foreach { entry =>
        linked(id) = entry
        readers ++= entry.readers
        entry.readers.values.flatMap(_.inputs).foreach(read => visit(read.id))
      }
    visit(first)
    val (open, settled) = linked.toMap.partition(_._2.chosen.isEmpty)
    val (partitions, all) =
      (open.map { case (id, it) => id -> it.partitions }, readers.values.toSeq.sortBy(_.id.hex))
    val indexes = open.filter(_._2.isIndex).keySet
    val chosen = Future
      .traverse(settled.toSeq) { case (id, entry) => entry.chosen.get.map(id -> _) }
      .flatMap { fixed =>
        podContext.background {
          val reads = all.map(_.partitionsRead)
          val pinned = all.zip(reads).filter(_._1.scans.nonEmpty).flatMap { case (reader, read) =>
            Destinations.besideChunks(read, reader.chunksRead, turnsByNode)
          }
          Destinations.choose(partitions, reads, fixed.toMap, pinned, indexes)
        }
      }
      // A reader that cannot be planned will fail by itself, and must not fail other jobs' stages.
      .recover { case _ => partitions.map { case (id, count) => id -> Destinations.usual(count) } }
    for ((id, entry) <- open) {
      val feedsOutput = entry.readers.values.exists(it => it.partitions == 0 && it.scans.isEmpty)
      entry.chosen = Some(chosen.map(_(id).copy(feedsOutput = feedsOutput)))
      entry.readers.clear()
    }
  }
}
