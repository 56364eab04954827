package carpool.spark.load

import java.nio.file.Path

import carpool.coding.Family
import carpool.metadata.catalog.{
  AppendCondition,
  OutsideRows,
  Overwrite,
  PartitionFolder,
  ReplacedSegments,
  Shard,
  TableDefinition,
  Trust
}
import carpool.metadata.common.UserError
import org.apache.spark.sql.types.StructType

/**
 * What `carpool load` was asked to do.
 *
 * @param coding the r to store the table for, or `None` to choose one
 * @param format or `None` to go by the files' names
 * @param options of Spark's reader for that format
 * @param schema columns as DDL, or `None` to take them from the files
 * @param pods those to store it in, or `None` for all that have room
 * @param chunkBytes for a large table, or `None` to go by the size of this load
 * @param recordsSource whether the files are the user's, which a recorded plan can read again
 * @param segmentPrefix lets the caller know the new segment again by its id
 * @param replaced the segments that an append removes in the same step
 * @param condition what an append requires of the table as it commits
 * @param overwrite what a load without `append` requires of the table, or `None` to replace any
 * @param definition for a table that this creates or replaces, or `None` to partition it by the
 *   source's `key=value` folders
 * @param columns the table's, if the source has the same ones by position but under other names
 * @param inheritedFolders see [[carpool.metadata.catalog.Segment]]
 * @param foldersRead by the program that saves these rows: see [[carpool.metadata.catalog.LoadHistory]]
 * @param outsideRows what else that program knows of where they came from
 * @param shard with the id of its load, if other processes load the other shards
 * @param syncs whether it also replaces the partitions that differ. It implies `append`.
 * @param deletes see [[SyncPlan]]
 * @param confirmsNew see [[AppendRules]]
 * @param addsAgain see [[AppendRules]]
 * @param trust what the user promises, beside what the table remembers
 * @param forgetsTrust whether the table's earlier promises are withdrawn
 * @param keys of the indexes that the table is to have
 */
final case class LoadRequest(
    poolDir: Path,
    table: String,
    path: String,
    coding: Option[Int] = None,
    format: Option[String] = None,
    options: Map[String, String] = Map.empty,
    schema: Option[String] = None,
    append: Boolean = false,
    recordsSource: Boolean = false,
    segmentPrefix: String = "",
    replaced: ReplacedSegments = ReplacedSegments.NONE,
    condition: AppendCondition = AppendCondition.NONE,
    overwrite: Option[Overwrite] = None,
    pods: Option[Seq[Int]] = None,
    chunkBytes: Option[Int] = None,
    followLinks: Boolean = false,
    definition: Option[TableDefinition] = None,
    columns: Option[StructType] = None,
    inheritedFolders: Seq[PartitionFolder] = Nil,
    foldersRead: Seq[Long] = Nil,
    outsideRows: Option[OutsideRows] = None,
    shard: Option[(Shard, String)] = None,
    code: CodeRequest = CodeRequest(),
    syncs: Boolean = false,
    deletes: Boolean = false,
    confirmsNew: Boolean = false,
    addsAgain: Boolean = false,
    trust: Set[Trust] = Set.empty,
    forgetsTrust: Boolean = false,
    keys: Seq[Seq[String]] = Nil
) {

  /** Rows may be somewhat larger than they were estimated before their chunk is divided. */
  def fullChunkBytes: Option[Int] = chunkBytes.map(bytes => bytes + bytes / 4)

  def origin: Origin = Origin(path, format, schema, options)
}

object LoadRequest {
  private val Usage =
    "usage: POOLDIR TABLE PATH [--coding N] [--code FAMILY] [--planned] [--format F] [--option K=V]... " +
      "[--schema DDL] [--append [--again]] [--sync [--delete]] [--confirm-new] [--follow-links] " +
      "[--trust PROMISE]... [--pods K,L] [--chunk-bytes N] [--shard I/N ID] [--key COLUMNS]..."

  /** Requests that are separated by `--and`. */
  def parseAll(args: List[String]): List[LoadRequest] = {
    val (first, rest) = args.span(_ != "--and")
    parse(first) :: (if (rest.isEmpty) Nil else parseAll(rest.tail))
  }

  /** `--coding 0` means auto. */
  def parse(args: List[String]): LoadRequest = args match {
    case poolDir :: table :: path :: options =>
      withOptions(LoadRequest(Path.of(poolDir), table, path, recordsSource = true), options)
    case _ => throw new UserError(Usage)
  }

  private def withOptions(request: LoadRequest, options: List[String]): LoadRequest =
    options match {
      case Nil => request
      case "--coding" :: r :: rest if r.toIntOption.exists(_ >= 0) =>
        withOptions(request.copy(coding = r.toIntOption.filter(_ > 0)), rest)
      case "--code" :: family :: rest if Family.values.exists(_.name == family) =>
        withOptions(
          request.copy(code = request.code.copy(family = Some(Family.valueOf(family)))),
          rest
        )
      case "--planned" :: rest =>
        withOptions(request.copy(code = request.code.copy(isPlanned = true)), rest)
      case "--format" :: format :: rest => withOptions(request.copy(format = Some(format)), rest)
      case "--option" :: s"$key=$value" :: rest =>
        withOptions(request.copy(options = request.options + (key -> value)), rest)
      case "--schema" :: ddl :: rest => withOptions(request.copy(schema = Some(ddl)), rest)
      case "--pods" :: pods :: rest if pods.split(",").forall(_.toIntOption.isDefined) =>
        withOptions(request.copy(pods = Some(pods.split(",").toSeq.map(_.toInt))), rest)
      case "--chunk-bytes" :: bytes :: rest if bytes.toIntOption.exists(_ > 0) =>
        withOptions(request.copy(chunkBytes = bytes.toIntOption), rest)
      case "--shard" :: shard :: id :: rest =>
        withOptions(request.copy(shard = Some(Shard.parse(shard) -> id)), rest)
      case "--key" :: key :: rest =>
        withOptions(request.copy(keys = request.keys :+ key.split(",").toSeq), rest)
      case "--append" :: rest => withOptions(request.copy(append = true), rest)
      case "--confirm-new" :: rest => withOptions(request.copy(confirmsNew = true), rest)
      case "--trust" :: "nothing" :: rest => withOptions(request.copy(forgetsTrust = true), rest)
      case "--trust" :: word :: rest if Trust.values.exists(_.word == word) =>
        withOptions(request.copy(trust = request.trust ++ Trust.values.find(_.word == word)), rest)
      case "--again" :: rest => withOptions(request.copy(addsAgain = true), rest)
      case "--sync" :: rest => withOptions(request.copy(append = true, syncs = true), rest)
      case "--delete" :: rest => withOptions(request.copy(deletes = true), rest)
      case "--follow-links" :: rest => withOptions(request.copy(followLinks = true), rest)
      case _ => throw new UserError(Usage)
    }
}
