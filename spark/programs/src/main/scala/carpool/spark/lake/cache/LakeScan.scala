package carpool.spark.lake.cache

import java.nio.charset.StandardCharsets.UTF_8

import carpool.link.Digest
import carpool.metadata.common.Names
import carpool.spark.expression.Total
import carpool.spark.load.source.{LabelledRows, SlicedRows}
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.expressions.{AttributeSet, Expression}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan

/**
 * What one scan reads of a lake's table, as the table's own library has planned it. This is all that
 * the cache knows of Hive's tables, of Iceberg and of Delta Lake. Any call may throw, and the scan
 * is then read in place.
 */
private[cache] trait LakeScan {
  def name: CopyName

  /** Those of the filter that is right above it. */
  def conditions: Seq[Expression]

  /** Those that may have rows which meet the scan's conditions, in the table's order. */
  def wanted: IndexedSeq[Piece]

  /**
   * Another of the table's present pieces, by its key. The scan may read it too, since its conditions
   * reject all those rows.
   */
  protected def other(key: String): Option[Piece]

  /** An [[other]] piece, unless one of the conditions might throw for its rows, which Spark skips. */
  final def spare(key: String): Option[Piece] =
    if (conditions.forall(Total(_))) other(key) else None

  /** Whether the table no longer has the piece with this key. False if that is not known. */
  def isGone(key: String): Boolean

  /** False for an earlier snapshot or a branch, which says nothing of the files that the table has now. */
  def isCurrent: Boolean

  def rowsOf(pieces: IndexedSeq[Piece]): SlicedRows

  /** The columns by which Spark may skip files while a query runs, as for a join. */
  def prunedAtRunTimeBy: AttributeSet

  /** Whether the pool skips those files too, if it reads the table in place. */
  def isPrunedInPlace: Boolean = true

  /** The settings with which Hadoop opens the files, or None if another library does. */
  def hadoopConf: Option[Configuration]

  /**
   * The conditions that must still be tested on each row. Those that might throw come last, since
   * Spark's readers skip whole row groups by the others.
   */
  def leftToTest: Seq[Expression] = conditions.sortBy(!Total(_))

  /** Reads the same rows without the cache, and has the scan's columns. */
  def inPlace(): LogicalPlan

  /** Changes when a second run of [[inPlace]] would give other rows. A snapshot's never does. */
  def currentVersion(): Digest = Digest.of(Array.emptyByteArray)

  /** What [[currentVersion]] gave when the scan was planned. */
  def plannedVersion: Digest = currentVersion()
}

/**
 * The least that is copied or dropped: a data file, or a partition of a Hive table.
 *
 * @param partition no chunk has rows of two
 * @param version what the table's metadata or listing says of it, with its paths
 * @param open tries the files with the job's credentials, and gives what their file system says of
 *   their contents. With the version and the [[CopyName]], that determines the rows.
 */
private[cache] final class Piece(
    partition: String,
    version: String,
    val paths: Seq[Path],
    val bytes: Long
)(open: () => String) {
  val group: String = Piece.groupOf(partition)

  /** Tells it from the table's other pieces without a call to the file system. */
  val key: String = s"$group.${Piece.hashOf(s"$partition\n$version").take(16)}"

  /** Names its rows. Throws if the job may not read its files, or they are gone or changing. */
  lazy val label: String =
    s"${Piece.Column}=$key.${Piece.hashOf(s"$partition\n$version\n${open()}")}"

  def part: LabelledRows.Part = LabelledRows.Part(label, partition, paths)
}

private[cache] object Piece {

  /** A segment lists its pieces as folders, with a column that no table has. */
  private val Column = "_carpool_piece"

  def groupOf(partition: String): String = hashOf(partition).take(8)

  def groupIn(key: String): String = key.takeWhile(_ != '.')

  def isLabel(folder: String): Boolean = folder.startsWith(s"$Column=")

  def keyIn(label: String): String = label.slice(Column.length + 1, label.lastIndexOf('.'))

  def hashOf(text: String): String = Digest.of(text.getBytes(UTF_8)).hex
}

/**
 * Names the pool's table that has the copies of a lake's.
 *
 * @param reading all else that decides which rows are found in the files
 */
private[cache] final case class CopyName(location: String, columns: String, reading: String) {

  /** The same for all copies of that table, whatever their columns. */
  val lakeTable: String = Piece.hashOf(location).take(CopyName.HashChars)

  private val ofLocation = s"${Names.LAKE_CACHE_PREFIX}${lakeTable}_"
  private val ofColumns =
    s"$ofLocation${Piece.hashOf(s"${CopyName.Generation} $columns").take(CopyName.HashChars)}_"

  val text: String = ofColumns + Piece.hashOf(s"$location\n$columns\n$reading")

  def hasOtherColumnsThan(table: String): Boolean =
    table.startsWith(ofLocation) && !table.startsWith(ofColumns)
}

private[cache] object CopyName {
  private val HashChars = 12

  /** Raise it when a fix makes earlier builds' copies unfit. A table's next fill then drops them. */
  private val Generation = 2

  def lakeTableOf(text: String): String = text.stripPrefix(Names.LAKE_CACHE_PREFIX).take(HashChars)
}
