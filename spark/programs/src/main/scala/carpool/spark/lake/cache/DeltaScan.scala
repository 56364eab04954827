package carpool.spark.lake.cache

import carpool.metadata.common.UserError
import carpool.spark.lake.cache.Reflection.Calls
import carpool.spark.load.source.{ReaderRows, SlicedRows}
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.TaskContext
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.Dataset
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{AttributeSet, Expression}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.execution.datasources._
import org.apache.spark.sql.types.StructType

/**
 * A scan for which Delta Lake has pinned a snapshot, chosen the files, and told any transaction what
 * is read. A piece is a data file with its deletion vector. Its rows come from the plan by which Delta
 * itself reads some files of a snapshot.
 */
private[cache] final class DeltaScan(
    scan: LogicalRelation,
    relation: HadoopFsRelation,
    val conditions: Seq[Expression],
    job: LakeCache.Job
) extends LakeScan {
  import DeltaScan._

  private val session = relation.sparkSession
  private val log = relation.location.call("deltaLog")
  private val prepared = relation.location.call("preparedScan")
  private val snapshot = prepared.call("scannedSnapshot")
  private val metadata = snapshot.call("metadata")
  private val conf = log.get[Configuration]("newDeltaHadoopConf")

  LakeCache.requireOnly(relation.options.keys)
  if (!relation.fileFormat.is(Format) || relation.fileFormat.get[Boolean]("isCDCRead"))
    throw new UserError(Unknown)
  if (layoutOf(relation.fileFormat.call("metadata")) != layoutOf(metadata))
    throw new UserError("its columns have changed since the DataFrame was made")
  if (scan.output.map(_.name) != metadata.get[StructType]("schema").names.toSeq)
    throw new UserError(LakeCache.SeesPlaces)

  /** It takes a Spark job, but unlike the scan's files these have their numbers of rows. */
  private lazy val all: Map[String, DataFile] =
    snapshot
      .get[Dataset[AnyRef]]("allFiles")
      .collect()
      .map(new DataFile(_))
      .map(it => it.piece.key -> it)
      .toMap

  override lazy val name: CopyName = CopyName(
    s"delta ${metadata.call("id")} ${log.call("dataPath")}",
    s"${relation.schema.json} ${layoutOf(metadata)}",
    s"${log.getClass.getPackage.getImplementationVersion} ${job.readersSettings(session, conf)}"
  )

  /** About in the order of their commits, so that an append leaves the earlier ones together. */
  override lazy val wanted: IndexedSeq[Piece] = prepared
    .get[Seq[AnyRef]]("files")
    .toIndexedSeq
    .map(new DataFile(_))
    .sortBy(it => (it.minute, it.partition, it.path.toString))
    .map(_.piece)

  override protected def other(key: String): Option[Piece] = all.get(key).map(_.piece)

  override def isGone(key: String): Boolean = !all.contains(key)

  override def isCurrent: Boolean = relation.location.get[Option[_]]("versionScanned").isEmpty

  override def rowsOf(pieces: IndexedSeq[Piece]): SlicedRows = {
    val files = pieces.map(it => all(it.key))
    // Unlike toRdd, this can still be sent to tasks after it was read here.
    val rows = job.locally { () =>
      val frame =
        log.call("createDataFrame", snapshot, files.map(_.add).toList, Boolean.box(false), None)
      val plan = frame.asInstanceOf[Dataset[_]].queryExecution.executedPlan
      if (
        plan.schema.names.toSeq != scan.schema.names.toSeq || !DataTypeUtils.sameType(
          plan.schema,
          scan.schema
        )
      )
        throw new UserError(Unknown)
      plan.execute()
    }
    val slices = rows.partitions.toSeq
      .flatMap(_.asInstanceOf[FilePartition].files)
      .groupBy(_.toPath.toUri.getPath)
    val byFile = files.map(file => slices(file.path.toUri.getPath).sortBy(_.start).toArray)
    new ReaderRows(session, relation.schema.toNullable, files.map(_.counted), reader(rows, byFile))
  }

  override def prunedAtRunTimeBy: AttributeSet = AttributeSet(
    FolderScan.partitionColumns(scan, relation)
  )

  override def hadoopConf: Option[Configuration] = Some(conf)

  override def inPlace(): LogicalPlan = scan

  private final class DataFile(val add: AnyRef) {
    private val bytes = add.long("size")
    private val values = add.get[Map[String, String]]("partitionValues")

    val path: Path = add.call("absolutePath", log).asInstanceOf[Path]
    val minute: Long = add.long("modificationTime") / 60000
    val partition: String =
      values.toSeq.sortBy(_._1).map { case (column, value) => column -> Option(value) }.mkString

    val piece: Piece =
      new Piece(
        partition,
        s"$path $bytes ${add.call("getDeletionVectorUniqueId")}",
        Seq(path),
        bytes
      )(() => FileAccess.open(path, bytes, conf).hash.toString)

    def counted: ReaderRows.File =
      ReaderRows.File(path, bytes, add.get[Option[Long]]("numLogicalRecords"))
  }
}

private[cache] object DeltaScan {
  private val Package = "org.apache.spark.sql.delta"
  private val Format = s"$Package.DeltaParquetFileFormat"
  private val Unknown =
    "Delta Lake reads it in a way of its own, as it does for a MERGE into it or a change feed"

  val MergeReadsTwice = "Delta Lake's MERGE reads it in several queries, which must agree"

  /** Whether this thread plans a query of a `MERGE`, other than the one that stores its source for all. */
  def isWithinAMerge: Boolean = {
    def isCalledBy(test: StackWalker.StackFrame => Boolean) =
      StackWalker.getInstance.walk(_.anyMatch(test(_)))
    isCalledBy(_.getClassName == s"$Package.commands.MergeIntoCommand") &&
    !isCalledBy(_.getMethodName == "prepareMergeSource")
  }

  def isDelta(relation: HadoopFsRelation): Boolean =
    relation.fileFormat.getClass.getName.startsWith(Package)

  /** @throws UserError unless it is a plain read of a snapshot */
  def apply(
      scan: LogicalRelation,
      relation: HadoopFsRelation,
      conditions: Seq[Expression],
      job: LakeCache.Job
  ): DeltaScan =
    if (relation.location.is(s"$Package.stats.PreparedDeltaFileIndex"))
      new DeltaScan(scan, relation, conditions, job)
    else throw new UserError(Unknown)

  /** The schema has each column's name and id in the files. */
  private def layoutOf(metadata: AnyRef): String =
    Seq("schemaString", "columnMappingMode", "partitionColumns")
      .map(metadata.call(_))
      .map {
        case names: Iterable[_] => names.mkString(",")
        case other => other
      }
      .mkString(" ")

  private def reader(rows: RDD[InternalRow], slices: IndexedSeq[Array[PartitionedFile]]) =
    (file: Int) => rows.iterator(FilePartition(0, slices(file)), TaskContext.get())
}
