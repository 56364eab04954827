package carpool.spark.load

import java.util.UUID
import java.util.concurrent.atomic.AtomicLong

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.{Try, Using}

import org.apache.spark.sql.types.{DataType, StructType}

import carpool.coding.{Chunking, Layout}
import carpool.node.{StoreClient, Uploader}
import carpool.pool.{Pool, Segment, StoredFile, Table, UserError}

/**
 * One `carpool load`: survey, place, cut, upload, commit. Nothing is visible before the commit, and
 * the nodes collect the chunks of a load that never gets there.
 */
final class TableLoad(request: LoadRequest, pool: Pool, workers: Workers, progress: Progress) {
  private val existing = pool.catalog.table(request.table).toScala
  Placement.requireEnoughNodes(request.coding, pool.membership.live.size)

  /** Returns a line that says what was done. */
  def run(source: Source): String = {
    progress.show(s"${request.table}: counting rows")
    val survey = Survey.of(source, workers)
    val schemaJson = existing
      .filter(_ => request.append)
      .fold(source.schema.json)(TableLoad.schemaForAppend(_, source.schema))
    val layout =
      try Placement.choose(request.coding, survey.estimatedBytes, rooms())
      catch {
        case e: UserError => throw new UserError(s"can't load ${request.table}: ${e.getMessage}")
      }

    Using.resource(new Uploader(pool)) { uploader =>
      val chunks = upload(source, survey, layout, uploader)
      val segment = new Segment(UUID.randomUUID.toString, layout, chunks.asJava)
      if (request.append) pool.catalog.append(request.table, schemaJson, segment, uploader.lease)
      else {
        val table = new Table(request.table, schemaJson, List(segment).asJava)
        pool.catalog.commit(table, uploader.lease)
      }
      summary(segment, uploader.wireBytes)
    }
  }

  /** A node that is a member but does not answer would only make a poor holder. */
  private def rooms(): Seq[Room] = Using.resource(pool.newCalls(null)) { calls =>
    val store = new StoreClient(calls)
    val asked = pool.membership.live.asScala.toSeq.sorted.map(id => id -> store.stats(id))
    for {
      (id, answer) <- asked
      stats <- Try(answer.join()).toOption
    } yield Room(pool.spec.node(id), stats.freeBytes)
  }

  private def upload(
      source: Source,
      survey: Survey,
      layout: Layout,
      uploader: Uploader
  ): Seq[StoredFile] = {
    // Tables that are joined should not all have their first rows on the same nodes.
    val seed = request.table.hashCode.toLong
    val cuts = Chunking.cut(layout, survey.rows, survey.estimatedBytes, seed).asScala.toSeq
    val storedRows = new AtomicLong()

    def store(chunk: Chunk): StoredFile = {
      val file = uploader.upload(s"row-${chunk.firstRow}", chunk.bytes, chunk.rows, chunk.holders)
      val percent = 100 * storedRows.addAndGet(chunk.rows) / survey.rows
      progress.show(s"${request.table}: stored $percent% of ${Units.counted(survey.rows, "row")}")
      file
    }

    Using.resource(new Uploads(store)) { uploads =>
      new Cutter(source, survey).cut(cuts, workers)(uploads.start).map(uploads.await(_))
    }
  }

  private def summary(segment: Segment, wireBytes: Long): String = {
    val chunks = segment.chunks.asScala
    val r = segment.layout.r
    val done =
      if (existing.isEmpty) "loaded" else if (request.append) "appended to" else "replaced"
    val fewer = request.coding.filter(_ > r).fold("")(asked => s"; too many nodes for r=$asked")
    val short = chunks.count(_.holders.size < r)
    val failed = if (short > 0) s"; ${Units.counted(short, "chunk")} missed a holder" else ""
    s"$done ${request.table}: ${Units.counted(chunks.map(_.rows).sum, "row")}, " +
      s"${Units.bytes(chunks.map(_.bytes).sum)} in ${Units.counted(chunks.size, "chunk")}, " +
      s"$r copies (${segment.layout.family.toString.toLowerCase} code$fewer$failed), " +
      s"${Units.bytes(wireBytes)} on the link"
  }
}

object TableLoad {

  /** The table's own schema, if new rows have its columns. The case of names may differ. */
  private[load] def schemaForAppend(table: Table, incoming: StructType): String = {
    val stored = DataType.fromJson(table.schemaJson).asInstanceOf[StructType]
    if (!DataType.equalsIgnoreCaseAndNullability(stored, incoming))
      throw new UserError(
        s"table ${table.name} has the columns '${stored.toDDL}', but the files have " +
          s"'${incoming.toDDL}'; give the table's as --schema, or load without --append to replace it"
      )
    table.schemaJson
  }
}
