package carpool.spark.lake.cache

import java.io.Closeable

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import carpool.metadata.common.UserError
import carpool.spark.lake.cache.Reflection.Calls
import carpool.spark.load.source.{ReaderRows, SlicedRows}
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.TaskContext
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{
  AttributeSet,
  Expression,
  SubqueryExpression,
  UnsafeProjection
}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.connector.catalog.SupportsRead
import org.apache.spark.sql.connector.read._
import org.apache.spark.sql.execution.datasources.v2.{
  DataSourceV2Relation,
  DataSourceV2ScanRelation,
  PushDownUtils
}
import org.apache.spark.sql.types.StructType
import org.apache.spark.sql.util.CaseInsensitiveStringMap

/**
 * A scan of the snapshot that Iceberg has pinned for a query. A piece is a data file with the delete
 * files that apply to it. Its rows come from Iceberg's own reader, in a scan without conditions: with
 * them it would skip row groups, and delete files too. The conditions only choose the pieces.
 */
private[cache] final class IcebergScan(
    session: SparkSession,
    relation: DataSourceV2Relation,
    val conditions: Seq[Expression]
) extends LakeScan {
  import IcebergScan._

  private val table = relation.table.call("table")
  if (!table.is("org.apache.iceberg.BaseTable"))
    throw new UserError("it is a metadata table, or its catalog extends Iceberg's tables")
  if (!table.call("encryption").is("org.apache.iceberg.encryption.PlaintextEncryptionManager"))
    throw new UserError("it is encrypted")
  LakeCache.requireOnly(relation.options.keySet.asScala, "branch")

  private def newBuilder = relation.table
    .asInstanceOf[SupportsRead]
    .newScanBuilder(new CaseInsensitiveStringMap((relation.options.asScala ++ OneTaskEach).asJava))

  private val whole = newBuilder.build()
  if (whole.readSchema.names.toSeq != relation.output.map(_.name))
    throw new UserError(LakeCache.SeesPlaces)

  private val batch = whole.toBatch
  private val splits = batch.planInputPartitions().toIndexedSeq

  /** In the order of their commits, so that an append leaves the earlier ones together. */
  private val files = splits
    .groupBy(split => locationOf(taskOf(split)))
    .values
    .toIndexedSeq
    .map(new DataFile(_))
    .sortBy(it => (it.sequence, it.partition, it.location))

  private val byKey = files.map(it => it.piece.key -> it).toMap

  override lazy val name: CopyName = {
    val properties = table.get[java.util.Map[String, String]]("properties")
    val library = table.getClass.getClassLoader
    val version = library.loadClass("org.apache.iceberg.IcebergBuild").getMethod("fullVersion")
    // Iceberg's own schema has the field ids and the defaults, at every level.
    val schema = splits.head.call("projection")
    val toJson =
      library.loadClass("org.apache.iceberg.SchemaParser").getMethod("toJson", schema.getClass)
    CopyName(
      s"iceberg ${table.call("uuid")} ${table.call("location")}",
      s"${whole.readSchema.json} ${toJson.invoke(null, schema)}",
      s"${version.invoke(null)} ${properties.get("schema.name-mapping.default")}"
    )
  }

  override lazy val wanted: IndexedSeq[Piece] = {
    val pushed = conditions.filter(it => it.deterministic && !SubqueryExpression.hasSubquery(it))
    if (pushed.isEmpty) files.map(_.piece)
    else {
      val builder = newBuilder
      PushDownUtils.pushFilters(builder, LakeCache.asSpeltIn(relation.output, pushed))
      val chosen =
        builder.build().toBatch.planInputPartitions().map(it => locationOf(taskOf(it))).toSet
      val found = files.filter(it => chosen(it.location))
      if (found.size != chosen.size) throw new UserError(FileAccess.Changing)
      found.map(_.piece)
    }
  }

  override protected def other(key: String): Option[Piece] = byKey.get(key).map(_.piece)

  override def isGone(key: String): Boolean = !byKey.contains(key)

  override def isCurrent: Boolean =
    Option(table.call("currentSnapshot"))
      .map(_.call("snapshotId"))
      .contains(relation.table.call("snapshotId"))

  override def rowsOf(pieces: IndexedSeq[Piece]): SlicedRows = {
    val own = pieces.map(it => byKey(it.key))
    val read = reader(own.map(_.splits), batch.createReaderFactory(), whole.readSchema)
    new ReaderRows(session, whole.readSchema.toNullable, own.map(_.counted), read)
  }

  override def prunedAtRunTimeBy: AttributeSet = whole match {
    case scan: SupportsRuntimeV2Filtering =>
      val names = scan.filterAttributes.map(_.fieldNames.head).toSet
      AttributeSet(relation.output.filter(it => names(it.name)))
    case _ => AttributeSet.empty
  }

  override def isPrunedInPlace: Boolean = false

  override def hadoopConf: Option[Configuration] = {
    val confs = files.map(it => confOf(it.input))
    confs.head.filter(_ => confs.forall(_.nonEmpty))
  }

  override def inPlace(): LogicalPlan = DataSourceV2ScanRelation(relation, whole, relation.output)

  private final class DataFile(unordered: Seq[InputPartition]) {
    val splits: Seq[InputPartition] = unordered.sortBy(taskOf(_).long("start"))
    if (splits.distinctBy(taskOf(_).long("start")).size < splits.size)
      throw new UserError("it lists a data file twice")

    private val task = taskOf(splits.head)
    private val file = task.call("file")
    private val bytes = file.long("fileSizeInBytes")
    private val deletes = listOf(task.call("deletes")).map { it =>
      Seq("location", "fileSizeInBytes", "contentOffset", "equalityFieldIds")
        .map(it.call(_))
        .mkString(" ")
    }

    val location: String = locationOf(task)
    val sequence: Long =
      Option(file.get[java.lang.Long]("dataSequenceNumber")).fold(0L)(_.longValue)
    val partition: String =
      s"${file.call("specId")} ${task.call("spec").call("partitionToPath", file.call("partition"))}"

    val counted: ReaderRows.File =
      ReaderRows.File(
        new Path(location),
        bytes,
        Option.when(deletes.isEmpty)(file.long("recordCount"))
      )

    val piece: Piece =
      new Piece(
        partition,
        (s"$location $bytes" +: deletes.sorted).mkString("\n"),
        Seq(counted.path),
        bytes
      )(() => open())

    /** It has the credentials that the catalog has given this job. */
    def input: AnyRef = splits.head.call("io").call("newInputFile", location)

    private def open(): String = {
      val own = input
      confOf(own).map(FileAccess.open(counted.path, bytes, _).hash.toString).getOrElse {
        if (own.long("getLength") != bytes) throw new UserError(FileAccess.Changing)
        own.get[Closeable]("newStream").close()
        ""
      }
    }
  }
}

private[cache] object IcebergScan {

  /** Exactly this class. The target of a MERGE, and a changelog, have others. */
  def reads(relation: DataSourceV2Relation): Boolean =
    relation.table.is("org.apache.iceberg.spark.source.SparkTable")

  def locationOf(relation: DataSourceV2Relation): String =
    relation.table.call("table").get[String]("location")

  /** Those of its latest snapshot, without planning a scan. */
  def bytesOf(relation: DataSourceV2Relation): Long =
    Option(relation.table.call("table").call("currentSnapshot"))
      .flatMap(it => Option(it.get[java.util.Map[String, String]]("summary")))
      .flatMap(it => Option(it.get("total-files-size")))
      .fold(0L)(_.toLong)

  /** So that no input partition has rows of two files. */
  private val OneTaskEach =
    Map("split-size" -> s"${1L << 40}", "file-open-cost" -> s"${1L << 40}", "locality" -> "false")

  private def listOf(collection: AnyRef): Seq[AnyRef] =
    collection.asInstanceOf[java.util.Collection[AnyRef]].asScala.toSeq

  private def taskOf(split: InputPartition): AnyRef = listOf(
    split.call("taskGroup").call("tasks")
  ) match {
    case Seq(task) => task
    case _ => throw new UserError("Iceberg has planned several files for one task")
  }

  private def locationOf(task: AnyRef): String = task.call("file").get[String]("location")

  private def confOf(input: AnyRef): Option[Configuration] =
    Option.when(input.is("org.apache.iceberg.hadoop.HadoopInputFile"))(
      input.get[Configuration]("getConf")
    )

  private def reader(
      splits: IndexedSeq[Seq[InputPartition]],
      factory: PartitionReaderFactory,
      schema: StructType
  ): Int => Iterator[InternalRow] = file =>
    splits(file).iterator
      .flatMap { split =>
        if (!factory.supportColumnarReads(split)) all(factory.createReader(split))
        else all(factory.createColumnarReader(split)).flatMap(_.rowIterator.asScala)
      }
      // The reader leaves in its rows the fields by which it applied the deletes.
      .map(UnsafeProjection.create(schema))

  private def all[T](reader: PartitionReader[T]): Iterator[T] = {
    val open = mutable.Buffer(reader)
    def close() = { open.foreach(_.close()); open.clear() }
    TaskContext.get().addTaskCompletionListener[Unit](_ => close())
    Iterator
      .continually(reader.next() || { close(); false })
      .takeWhile(identity)
      .map(_ => reader.get())
  }
}
