package carpool.spark.kept

import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.metadata.catalog.Segment
import carpool.node.checkup.Machine
import carpool.spark.common.{Identified, Settings}
import carpool.spark.plan.{ChunkScan, IndexStage, Stage, StageBroadcast, StageScan}
import carpool.spark.task.{Router, RowNumbersExec}
import org.apache.spark.sql.execution.SparkPlan

/**
 * Names a [[Keepable]] stage's runs. The rows that it sends a partition from one chunk are determined
 * by the family's id and the chunk's name. Neither depends on the table's other chunks, on r or on
 * memory, so a later night that arrives at the same names may read the same runs.
 *
 * @param chunks those that the stage reads, in the table's order
 */
final class Family(val id: Digest, val chunks: IndexedSeq[NamedChunk])

/**
 * @param digest of its bytes
 * @param name also covers what the stage's [[FolderTests]] give for its rows
 * @param origin is equal for neighbours that an append added together, and that a drop would remove
 *   together
 * @param folders a hash of its partition folders, and of what the tests give for them
 */
final case class NamedChunk(digest: Digest, name: Digest, rows: Long, origin: Any, folders: Int = 0)

object Family {

  /** A new build may have fixed a function. Every name of a stage already covers the Java. */
  private val Build = Machine.ownBuild

  /**
   * It takes a second for a table of a million chunks.
   *
   * @param router of the bound stage, which has its range bounds
   * @param fetched the rows of its broadcasts and subqueries, which are named by their contents
   * @param sortedBy the columns that its runs are sorted by
   * @param scope stages with different ones share no runs
   */
  def of(
      stage: Stage,
      router: Router,
      fetched: Stage => Array[Byte],
      sortedBy: Seq[Int],
      scope: String
  ): Family = named(stage) { plan =>
    stage match {
      case index: IndexStage => nameOf(index, fetched)
      case _ => stage.nameWith(plan, Seq(Build, scope, sortedBy, router))(leaves(stage, fetched))
    }
  }

  /** The same for the files of a last stage that reads one table. Its id leaves out the replies. */
  private[kept] def ofFiles(stage: Stage, fetched: Stage => Array[Byte], more: Seq[Any]): Family =
    named(stage)(ofPart(stage, _, fetched, more))

  /** Names what some operators of the stage make of any chunks and partitions. */
  private[kept] def ofPart(
      stage: Stage,
      part: SparkPlan,
      fetched: Stage => Array[Byte],
      more: Seq[Any]
  ): Digest =
    stage.plan.session.withActive(stage.nameOfPart(part, Build +: more)(leaves(stage, fetched)))

  private def leaves(
      stage: Stage,
      fetched: Stage => Array[Byte]
  ): PartialFunction[Identified, String] = {
    def contents(of: Stage) = s"${of.schema.catalogString} ${Digest.of(fetched(of))}"

    {
      case ChunkScan(snapshot, columns, _) =>
        s"table ${snapshot.table.name} ${snapshot.table.schemaJson} ${columns.mkString(",")}"
      case StageBroadcast(from, _, _) => s"broadcast ${contents(from)}"
      case scan: StageScan if stage.plan.exists(_ eq scan) =>
        s"partition ${scan.stage.schema.catalogString} ${scan.columns.mkString(",")}"
      case StageScan(from, columns, _) => s"subquery ${contents(from)} ${columns.mkString(",")}"
    }
  }

  /** @param nameFor is given the stage's plan without its [[FolderTests]] */
  private def named(stage: Stage)(nameFor: SparkPlan => Digest): Family =
    stage.plan.session.withActive {
      val scan = stage.scans.head
      val tests = new FolderTests(stage.plan, scan)
      val name = nameFor(tests.plan)
      val id = DroppedTables.tagged(name, scan.snapshot.table.name)
      val all = scan.snapshot.table.segments.asScala.iterator.flatMap(chunksOf(_, tests))
      val chunks = all.zipWithIndex.collect {
        case (chunk, place) if scan.snapshot.places(place) => chunk()
      }.toVector
      def withTags = chunks.zipWithIndex.map { case (chunk, at) =>
        chunk.copy(name =
          Digest.hasher.putDigest(chunk.name).putLong(scan.snapshot.tags(at)).finish
        )
      }
      new Family(id, if (stage.plan.exists(_.isInstanceOf[RowNumbersExec])) withTags else chunks)
    }

  /** Those of the index's whole table, by their places. */
  def allChunksOf(stage: IndexStage): IndexedSeq[NamedChunk] = stage.plan.session.withActive {
    val tests = new FolderTests(stage.plan, stage.scan)
    stage.scan.snapshot.table.segments.asScala.iterator
      .flatMap(chunksOf(_, tests))
      .map(_())
      .toVector
  }

  /** An index computes nothing but its keys' partitions, so its runs outlive jobs, settings and builds. */
  private def nameOf(stage: IndexStage, fetched: Stage => Array[Byte]): Digest = {
    val table = stage.scan.snapshot.table
    val cuts = stage.index.routing.cuts.asScala
    val routing =
      if (cuts.nonEmpty) s"lanes ${cuts.mkString(" ")}"
      else stage.shiftFrom(fetched).fold("hash")(shift => s"stripes $shift")
    val layout =
      s"${stage.scan.columns.mkString(",")} by ${stage.keys.mkString(",")} in ${stage.partitions}"
    Seq(s"index ${Settings.DataGeneration}", table.name, table.schemaJson, layout, routing)
      .foldLeft(Digest.hasher)(_.putString(_))
      .finish
  }

  private def chunksOf(segment: Segment, tests: FolderTests): Iterator[() => NamedChunk] = {
    val folders = segment.folders.asScala.filter(_.rows > 0).toVector
    val folderEnds = folders.map(_.rows).scanLeft(0L)(_ + _).tail
    lazy val values = folders.map(folder => tests.valuesFor(folder.path))
    def folderOf(row: Long) = folderEnds.search(row + 1).insertionPoint
    val chunks = segment.chunks.asScala
    chunks.iterator.zip(chunks.iterator.scanLeft(0L)(_ + _.rows)).map { case (chunk, firstRow) =>
      () =>
        val own = folders.indices.slice(folderOf(firstRow), folderOf(firstRow + chunk.rows - 1) + 1)
        val where = own.flatMap(folder => Seq(folders(folder).path, values(folder)))
        val place = where.foldLeft(Digest.hasher)(_.putString(_)).finish
        val name = Digest.hasher.putDigest(chunk.digest).putDigest(place).finish
        NamedChunk(chunk.digest, name, chunk.rows, segment.id -> own, place.low.toInt)
    }
  }
}
