package carpool.spark.lake.cache

import java.nio.charset.StandardCharsets.UTF_8
import java.util.UUID

import scala.util.{Try, Using}

import carpool.link.Digest
import carpool.metadata.common.UserError
import carpool.spark.load.source.{SlicedRows, Source, Workers}
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LogicalPlan}
import org.apache.spark.sql.execution.datasources._
import org.apache.spark.sql.execution.datasources.orc.OrcFileFormat
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat

/**
 * A scan of Parquet or ORC files in folders: a Hive table, or a path. Spark prunes and lists the
 * partitions as usual. Such files can change under their names, so each one's version is looked up
 * anew. A piece is a partition, or a file if the table has no partitions.
 */
private[cache] final class FolderScan(
    scan: LogicalRelation,
    relation: HadoopFsRelation,
    val conditions: Seq[Expression],
    job: LakeCache.Job
) extends LakeScan
    with PredicateHelper {
  import FolderScan._

  // Exactly these classes. A table format may extend them, and hide some rows.
  if (
    !isOneOf(relation.fileFormat, classOf[ParquetFileFormat], classOf[OrcFileFormat]) ||
    !isOneOf(relation.location, classOf[CatalogFileIndex], classOf[InMemoryFileIndex])
  )
    throw new UserError(LakeCache.OtherFormat)
  if (relation.bucketSpec.nonEmpty) throw new UserError("it has buckets")
  if (scan.output.map(_.name) != relation.schema.names.toSeq)
    throw new UserError(LakeCache.SeesPlaces)

  private val session = relation.sparkSession
  private val conf = session.sessionState.newHadoopConfWithOptions(relation.options)
  private val columns = AttributeSet(partitionColumns(scan, relation))

  /** The conditions by which Spark would prune the partitions. */
  private val pruning = LakeCache.asSpeltIn(
    scan.output,
    conditions
      .filter(_.deterministic)
      .flatMap(extractPredicatesWithinOutputSet(_, columns))
      .filter(_.references.nonEmpty)
  )
  if (
    pruning.exists(_.exists(it => it.isInstanceOf[PlanExpression[_]] || it.isInstanceOf[PythonUDF]))
  )
    throw new UserError("a subquery or a Python function chooses its partitions")

  private def listing() = relation.location match {
    case all: CatalogFileIndex => all.filterPartitions(pruning)
    case listed => listed
  }

  private val index = listing()

  /** Spark lists the partitions of a scan that prunes none only when that scan first runs. */
  private lazy val asSparkLists = if (pruning.isEmpty) listing() else index

  private val parts = partsIn(index).map(part => pieceOf(part) -> part)
  private val byKey = parts.map { case (piece, part) => piece.key -> part }.toMap
  private val listedGroups = parts.map(_._1.group).toSet

  override val wanted: IndexedSeq[Piece] = parts.map(_._1)

  override lazy val name: CopyName = CopyName(
    relation.location.rootPaths.mkString("\n"),
    relation.schema.json,
    s"${relation.fileFormat} ${relation.options.toSeq.sorted} ${job.readersSettings(session, conf)}"
  )

  /** The partitions' conditions are not tested again, so no other partition may be read. */
  override protected def other(key: String): Option[Piece] = None

  override def isGone(key: String): Boolean =
    if (listedGroups(Piece.groupIn(key))) !byKey.contains(key) else !allGroups(Piece.groupIn(key))

  private lazy val allGroups: Set[String] = {
    val folders =
      scan.catalogTable.filter(_ => relation.location.isInstanceOf[CatalogFileIndex]) match {
        case Some(table) if table.partitionColumnNames.nonEmpty =>
          session.sessionState.catalog
            .listPartitions(table.identifier)
            .map(it => new Path(it.location))
        case _ => relation.location.listFiles(Nil, Nil).flatMap(_.files).map(_.getPath.getParent)
      }
    folders.map(it => Piece.groupOf(it.toUri.getPath)).toSet
  }

  override def isCurrent: Boolean = true

  override def rowsOf(pieces: IndexedSeq[Piece]): SlicedRows = {
    val own = pieces.map(it => byKey(it.key))
    val source = Source.of(relation, own)
    // The source holds each file to the version that it sees first, which must be the piece's.
    source.requireUnchanged()
    if (labelsOf(own) != pieces.map(_.label)) throw new UserError(FileAccess.Changing)
    source
  }

  override def prunedAtRunTimeBy: AttributeSet = columns

  override def hadoopConf: Option[Configuration] = Some(conf)

  /**
   * As in Spark, a condition on partition columns alone is not tested again on each row. One that
   * might throw, as a cast may, would keep the scan from being shared.
   */
  override def leftToTest: Seq[Expression] =
    super.leftToTest.filterNot(it =>
      it.deterministic && it.references.nonEmpty && it.references.subsetOf(columns)
    )

  override def inPlace(): LogicalPlan = pruning.foldRight[LogicalPlan](
    scan.copy(relation = relation.copy(location = asSparkLists)(session))
  )(Filter(_, _))

  override def plannedVersion: Digest = digestOf(wanted.map(_.label))

  /** It equals no other if a file is gone, or is still changing. */
  override def currentVersion(): Digest =
    digestOf(Try(labelsOf(partsIn(asSparkLists))).getOrElse(Seq(s"${UUID.randomUUID}")))

  private def labelsOf(all: IndexedSeq[PartitionDirectory]): Seq[String] =
    Using.resource(new Workers(StatThreads))(_.map(all)(pieceOf(_).label))

  private def partsIn(files: FileIndex): IndexedSeq[PartitionDirectory] = files
    .listFiles(pruning, Nil)
    .toIndexedSeq
    .map(it => it.copy(files = it.files.filter(_.getLen > 0).sortBy(_.getPath.toString)))
    .filter(_.files.nonEmpty)
    .sortBy(_.files.head.getPath.toString)
    .flatMap { folder =>
      if (columns.nonEmpty || folder.files.size > LakeCache.MaxPieces) Seq(folder)
      else folder.files.map(file => folder.copy(files = Seq(file)))
    }

  private def pieceOf(part: PartitionDirectory): Piece = {
    val values =
      part.values.toSeq(relation.partitionSchema).map(textOf).map(it => s"${it.length}:$it")
    val listed = part.files.map(it => s"${it.getPath} ${it.getLen}")
    val folder = part.files.head.getPath.getParent.toUri.getPath
    new Piece(
      folder,
      (values ++ listed).mkString("\n"),
      part.files.map(_.getPath),
      part.files.map(_.getLen).sum
    )(() => part.files.map(versionOf).mkString(" "))
  }

  /** Throws unless the file is as Spark has listed it, and any later change will show. */
  private def versionOf(listed: FileStatusWithMetadata): Long = {
    val version = FileAccess.open(listed.getPath, listed.getLen, conf)
    if (!version.isMarked)
      throw new UserError("its file system cannot tell whether a file has changed")
    if (!version.isReliable) throw new UserError(FileAccess.Changing)
    version.hash
  }
}

private[cache] object FolderScan {
  private val StatThreads = 8

  def partitionColumns(scan: LogicalRelation, relation: HadoopFsRelation): Seq[Attribute] =
    scan.output.filter(column => relation.partitionSchema.names.contains(column.name))

  private def isOneOf(it: AnyRef, kinds: Class[_]*) = kinds.contains(it.getClass)

  private def digestOf(labels: Seq[String]) = Digest.of(labels.mkString("\n").getBytes(UTF_8))

  private def textOf(value: Any): String = value match {
    case null => "null"
    case bytes: Array[Byte] => bytes.mkString("[", ",", "]")
    case other => s"'$other"
  }
}
