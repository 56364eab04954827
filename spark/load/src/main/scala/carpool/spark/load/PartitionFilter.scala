package carpool.spark.load

import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils.DEFAULT_PARTITION_NAME
import org.apache.spark.sql.catalyst.expressions.{Cast, EvalMode, Literal}
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.catalyst.util.TypeUtils
import org.apache.spark.sql.types.{
  DateType,
  DoubleType,
  StringType,
  StructField,
  TimestampNTZType,
  TimestampType
}

import carpool.metadata.catalog.Table
import carpool.metadata.common.UserError
import carpool.spark.load.format.{Columns, ExactValues, FolderValues}
import carpool.spark.load.source.FolderNames
import carpool.spark.plan.FolderPaths

/**
 * The partitions that `carpool drop` is given, written as their folders are: `day=2026-03-01`, or
 * `year=2026/month=3`. Values are compared in their columns' types.
 *
 * @param isUpperBound whether it stands for the partitions before that one, and not for that one
 */
private[load] final class PartitionFilter(
    table: Table,
    val text: String,
    val isUpperBound: Boolean
) {
  private val partitionColumns = PartitionRemover.columnsOf(table)

  /** In the table's order. */
  private val (columns, bounds) = text
    .split("/")
    .toSeq
    .map(parse)
    .sortBy { case (column, _) => partitionColumns.indexOf(column) }
    .unzip

  if (columns.isEmpty || columns.distinct.size < columns.size)
    throw new UserError(s"'$text' must name each partition column at most once")

  /** The folder at the depth of the filter's innermost column, such as a day with all its hours. */
  def folderOf(partition: String): String =
    FolderPaths.prefix(partition, partitionColumns.indexOf(columns.last) + 1)

  def matches(partition: String): Boolean =
    valuesOf(partition).exists { values =>
      val firstDifference =
        columns.indices.iterator
          .map(i => columns(i) -> compare(columns(i), values(i), bounds(i)))
          .find(!_._2.contains(0))
      firstDifference match {
        case Some((column, Some(order))) if isUpperBound && order < 0 =>
          if (column != columns.last) requirePartOfATime(column, partition)
          true
        case other => !isUpperBound && other.isEmpty
      }
    }

  /** Throws a `UserError` if the table's partitions may be dates whose order is not their types'. */
  def requireOneOrder(partitions: Seq[String]): Unit = if (isUpperBound) {
    val rows = partitions.flatMap(valuesOf).filterNot(_.contains(null))
    def order(values: Seq[Any], i: Int) =
      TypeUtils.getInterpretedOrdering(columns(i).dataType).compare(values(i), bounds(i)).sign
    def textOf(values: Seq[Any], i: Int) =
      Cast(Literal(values(i), columns(i).dataType), StringType, Some("UTC")).eval().toString
    def levelAt(i: Int) = columns(i).name -> textOf(bounds, i)
    for (i <- columns.indices) {
      val isLower = rows.map(values => textOf(values, i) -> (order(values, i) < 0)).toMap
      for (value <- PartitionTimes.misordered(isLower, textOf(bounds, i)))
        throw unordered(columns(i), value, textOf(bounds, i))
    }
    def areReversed(outer: Int, inner: Int) =
      PartitionTimes.areReversed(levelAt(outer), levelAt(inner)) &&
        rows.exists(values => order(values, outer) * order(values, inner) < 0)
    def wronglyOverrules(outer: Int, inner: Int) =
      !PartitionTimes.encloses((0 to outer).map(levelAt), levelAt(inner)) && rows.exists { values =>
        (0 until outer).forall(order(values, _) == 0) && order(values, outer) < 0 &&
        order(values, inner) >= 0
      }
    for {
      inner <- columns.indices
      outer <- 0 until inner if areReversed(outer, inner) || wronglyOverrules(outer, inner)
    } throw new UserError(
      s"'$text' would compare ${columns(outer).name} before ${columns(inner).name}, which may not " +
        "be the order of time. Name the partitions to drop with --partition"
    )
  }

  private def valuesOf(partition: String): Option[Seq[Any]] =
    Option.when(columns.map(_.name).forall(FolderPaths.columns(partition).contains)) {
      FolderPaths.values(partition, columns.map(DataTypeUtils.toAttribute))
    }

  private def unordered(column: StructField, value: Any, bound: Any) = new UserError(
    s"${column.name} is a ${column.dataType.sql}, and its order of '$value' and '$bound' " +
      "may not be the one that you mean. Name the partitions to drop with --partition"
  )

  /** All of 2025 is before `year=2026/month=3`, but depot 3 is not before `depot=7/month=3`. */
  private def requirePartOfATime(outer: StructField, partition: String): Unit =
    if (!PartitionFilter.isPartOfATime(outer))
      throw new UserError(
        s"'$text' would also drop $partition, only because its ${outer.name} is lower. Leave " +
          s"${outer.name} out to drop by the other columns, give it alone to drop its lower values, " +
          "or name the partitions with --partition"
      )

  /** A null equals a null, and is neither before nor after a value. */
  private def compare(column: StructField, value: Any, bound: Any): Option[Int] =
    if (value == null || bound == null) Option.when(value == bound)(0)
    else {
      val isOrdered = !isUpperBound || value == bound || (column.dataType match {
        case _: StringType => PartitionFilter.sortAsText(value.toString, bound.toString)
        case DoubleType => PartitionFilter.sortAsFractions(value.toString, bound.toString)
        case _ => true
      })
      if (!isOrdered) throw unordered(column, value, bound)
      Some(TypeUtils.getInterpretedOrdering(column.dataType).compare(value, bound))
    }

  private def parse(level: String): (StructField, Any) =
    level.split("=", 2).map(FolderNames.decode) match {
      case Array(name, value) =>
        val column = Columns.named(partitionColumns, name).getOrElse {
          val known =
            if (partitionColumns.isEmpty) "It has none"
            else s"It is partitioned by ${partitionColumns.names.mkString(", ")}"
          throw new UserError(s"$name is not a partition column of ${table.name}. $known")
        }
        column -> (if (value == DEFAULT_PARTITION_NAME && !isUpperBound) null
                   else valueOf(value, column))
      case _ => throw new UserError(s"'$text' is not a partition. Write it like day=2026-03-01")
    }

  private def valueOf(value: String, column: StructField): Any = {
    val parsed = Cast(Literal(value), column.dataType, Some("UTC"), EvalMode.TRY).eval()
    // Spark reads 2026-03 as its first day, and cuts a time of day off.
    val isWhole = column.dataType != DateType || value.matches("""\d{4}-\d\d?-\d\d?""")
    def isRounded = new ExactValues(Map.empty, isChosen = true).changes(value, column.dataType)
    if (parsed == null || !isWhole || isRounded)
      throw new UserError(
        s"'$value' is not a value of ${column.name}, which is a ${column.dataType.sql}"
      )
    if (column.dataType == DoubleType && FolderValues.TrailingZero.matches(value))
      throw new UserError(
        s"${column.name} is a DOUBLE, so '$value' would mean $parsed. Write that if you mean it"
      )
    val isTime = Seq(TimestampType, TimestampNTZType).contains(column.dataType)
    if (isTime && !isUpperBound && !value.contains(':'))
      throw new UserError(
        s"'$value' would name only the first instant of that period, because ${column.name} is a " +
          s"${column.dataType.sql}. Give the whole time, as in '2026-03-01 00:00:00', or use --before"
      )
    parsed
  }
}

private object PartitionFilter {

  /** After an optional word: a short padded number, or a year and then padded numbers. */
  private val Sortable =
    """(\p{L}+[-_ ]?)?(\d{1,3}|(\d{4}(?=\D)|(19|2\d)\d\d)([-_/.: TWQHM]{0,2}\d)*Z?)""".r

  private def isPartOfATime(column: StructField): Boolean =
    Seq(DateType, TimestampType, TimestampNTZType).contains(column.dataType) ||
      PartitionTimes.unitsIn(column.name).nonEmpty

  private val Dotted = """(\d+)\.(\d+)""".r

  /** As a fraction, the month 2026.11 comes before 2026.9. */
  private def sortAsFractions(one: String, other: String): Boolean = (one, other) match {
    case (Dotted(whole, part), Dotted(otherWhole, otherPart)) if whole == otherWhole =>
      (BigInt(part) < BigInt(otherPart)) == (one.toDouble < other.toDouble)
    case _ => true
  }

  /** As text, 9 comes after 10, 01-03-2026 before 28-02-2026, and 2026-Apr before 2026-Mar. */
  private def sortAsText(one: String, other: String): Boolean =
    Seq(one, other).forall(Sortable.matches) &&
      one.replaceAll("\\d", "0") == other.replaceAll("\\d", "0")
}
