package carpool.spark.lake.cache

import java.nio.file.Path

import scala.annotation.tailrec
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.{Random, Using}

import carpool.metadata.Pool
import carpool.metadata.catalog.{LakeUse, Table}
import carpool.metadata.common.UserError
import carpool.spark.load.source.{LabelledRows, Workers}
import carpool.spark.load.{ChunkRecipe, LoadRequest, TableLoad}
import carpool.spark.plan.Snapshot
import carpool.spark.process.Progress

/**
 * The pool's copies of a lake's tables, which all jobs share. A lake's table has one of the pool's,
 * and each fill appends a segment that lists the [[Piece]]s it was made from. A scan looks for exactly
 * its own pieces, so a stale copy is never found. Dropping copies only frees room, and the nodes keep
 * their chunks for the jobs that are running. Thread-safe.
 *
 * @param hasExecutors whether this program's tasks run on the pool, and so can do the filling
 */
final class CopyStore(pool: Pool, poolDir: Path, hasExecutors: Boolean) {
  import CopyStore._

  private val room = new CacheRoom(pool)

  private[cache] def noteUse(scan: LakeScan)(change: LakeUse => LakeUse): LakeUse =
    pool.lakeUses.change(scan.name.lakeTable, change(_))

  private[cache] def coverOf(scan: LakeScan): Cover = coverIn(tableOf(scan), scan)

  /**
   * Blocks until the pool has all the pieces of a statement's scans of one table. Their copies are chosen
   * from one version of the catalog, so that equal scans get the same chunks. One job at a time fills a
   * table, and the others wait for it.
   *
   * @param isAsked whether the user has listed the table, which may then push out any other copy
   * @return for each scan its copy, or None if its pieces have no rows
   * @throws UserError if a piece cannot be stored
   */
  private[cache] def copiesOf(scans: Seq[LakeScan], isAsked: Boolean): Seq[Option[Copy]] = {
    scans.foreach(scan => openAll(scan.wanted))
    @tailrec def complete(fillsLeft: Int): Seq[Option[Copy]] = {
      val tables = scans.distinctBy(_.name).map(scan => scan.name -> tableOf(scan)).toMap
      val covers = scans.map(scan => scan -> coverIn(tables(scan.name), scan))
      // A fill of the current files drops the copies of earlier ones, so it comes first.
      covers.filter(_._2.missing.nonEmpty).map(_._1).sortBy(!_.isCurrent).headOption match {
        case None =>
          covers.map { case (scan, cover) => tables(scan.name).flatMap(use(scan, _, cover)) }
        case Some(_) if fillsLeft <= 0 =>
          throw new UserError("other jobs keep replacing its copies")
        case Some(scan) if fillUnlessClaimed(scan, isAsked) => complete(fillsLeft - 1)
        case Some(_) =>
          Thread.sleep(100 + Random.nextInt(200))
          complete(fillsLeft)
      }
    }
    complete(fillsLeft = 2 + scans.size)
  }

  private def tableOf(scan: LakeScan) = pool.catalog.table(scan.name.text).toScala

  /** A copy that has lost a chunk is filled again, since the lake has its rows. */
  private def coverIn(table: Option[Table], scan: LakeScan): Cover = {
    if (table.nonEmpty) openAll(scan.wanted)
    Cover.of(scan, table.toSeq.flatMap(_.segments.asScala), pool.membership.live.contains)
  }

  private def openAll(pieces: IndexedSeq[Piece]): Unit =
    Using.resource(new Workers(OpenThreads))(_.map(pieces)(_.label))

  private def use(scan: LakeScan, table: Table, cover: Cover): Option[Copy] = {
    room.noteUse(scan.name, cover.stretches.map(_.segment))
    val wanted = scan.wanted.map(it => it.key -> it).toMap
    Some(cover.stretches.filter(_.rows > 0)).filter(_.nonEmpty).map { stretches =>
      val recipes = stretches.map { stretch =>
        ChunkRecipe.ofSource { () =>
          rowsOf(
            scan,
            stretch.keys.toVector.flatMap(key => wanted.get(key).orElse(scan.spare(key)))
          )
        }
      }
      Copy(new Snapshot(table.withSegments(stretches.map(_.asSegment).asJava)), recipes)
    }
  }

  /** It gives up its claim while it waits for room, or two jobs could wait for each other. */
  private def fillUnlessClaimed(scan: LakeScan, isAsked: Boolean): Boolean =
    pool.journal.claimAlone(s"lake-${Piece.hashOf(scan.name.text)}").toScala.exists {
      Using.resource(_) { _ =>
        // A fill commits before its claim ends, so another job's may be there by now.
        val cover = coverOf(scan)
        cover.missing.isEmpty || room.whileReserved(scan, cover, isAsked) {
          cover.missing.grouped(MaxSegmentPieces).foreach(fill(scan, _))
        }
      }
    }

  private def fill(scan: LakeScan, pieces: IndexedSeq[Piece]): Unit =
    Using.resource(new Workers(LoadThreads)) { workers =>
      val request = LoadRequest(poolDir, scan.name.text, "", append = true)
      new TableLoad(request, pool, pool.catalog, workers, new Progress(None))
        .appendParts(rowsOf(scan, pieces), hasExecutors)
    }

  private def rowsOf(scan: LakeScan, pieces: IndexedSeq[Piece]) =
    new LabelledRows(scan.rowsOf(pieces), pieces.map(_.part))
}

private[cache] object CopyStore {
  private val OpenThreads = 8
  private val LoadThreads = 3

  /** Each of a fill's tasks is sent the readers of all its pieces. */
  private val MaxSegmentPieces = 2000

  /** @param recipes for each of its segments */
  final case class Copy(snapshot: Snapshot, recipes: Seq[ChunkRecipe])
}
