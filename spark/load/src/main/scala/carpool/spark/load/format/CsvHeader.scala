package carpool.spark.load.format

import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.csv.{CSVInferSchema, CSVOptions}
import org.apache.spark.sql.types.{DataType, StringType, StructField}

import carpool.metadata.catalog.FileConventions
import carpool.metadata.common.UserError
import carpool.spark.hadoop.ReadErrors

/**
 * Judges the first line of CSV files when the user has not said whether it is a header. A wrong guess
 * would lose a row or add one, so a line that is not clearly either is refused.
 *
 * @param firsts each file with the fields of its first line
 * @param typesBelow those that Spark infers from the other lines
 */
private[load] final class CsvHeader(
    firsts: Seq[(Path, Seq[String])],
    typesBelow: Seq[DataType],
    likeness: CsvHeader.Likeness,
    settings: CSVOptions
) {
  import CsvHeader._

  private val (file, fields) = firsts.head

  /** The fields above columns of numbers or dates: those that are text, and those that fit. */
  private val (headings, fitting) = {
    val inference = new CSVInferSchema(settings)
    fields
      .zip(typesBelow)
      .filter { case (field, kind) => kind != StringType && !MissingValue.matches(field.trim) }
      .partitionMap { case (field, kind) =>
        Either.cond(inference.inferField(kind, field) != StringType, field, field)
      }
  }

  /** A code such as `A17` above numbers may well be a value, but a word hardly is. */
  private def hasWordAboveNumbers =
    headings.exists(it =>
      !hasDigit(it) && it.exists(_.isLetter) || NumberedColumn.matches(it.trim)
    ) ||
      headings.nonEmpty && fields.exists(field => ColumnNames.areCommon(Seq(field)))

  /** In a file of only text, common names of columns show a header, unless Spark named the file. */
  def isClearlyHeader: Boolean = !likeness.repeatsAField && {
    if (headings.nonEmpty || fitting.nonEmpty) hasWordAboveNumbers && fitting.forall(Year.matches)
    else
      ColumnNames.areCommon(fields) && !isSparks(file) && !likeness.hasColumnNames
  }

  /** Several files that begin with different lines have no header. */
  def isClearlyRow: Boolean = {
    val beginsEveryFile = firsts.size > 1 && firsts.forall(_._2 == fields)
    def hasValues = fitting.exists(!Year.matches(_)) || likeness.repeatsAField ||
      fields.exists(LikeNoName.matches)
    !beginsEveryFile && !hasWordAboveNumbers && (hasValues || firsts
      .map(_._2.toSet)
      .distinct
      .size > 2)
  }
}

private[load] object CsvHeader {

  /**
   * How much the other lines are like the first.
   *
   * @param repeatsAField whether one has a field of the first line in the same column
   * @param findColumnNames whether one is made of common names of columns
   */
  final class Likeness(val repeatsAField: Boolean, findColumnNames: => Boolean) {
    lazy val hasColumnNames: Boolean = findColumnNames
  }

  /** How programs write a number or a date that is missing, or that could not be computed. */
  private val MissingValue =
    """(?i)|[#<]?n/?a>?|na[nt]|null|nil|none|unknown|\\N|[-?.]+|[-+]?inf|#[\w/]+[!?]""".r

  private val Year = """(19|20)\d\d""".r

  /** What Spark, DuckDB and Excel call columns that have no names. */
  private val NumberedColumn = """(?i)(_c|col|column|field)[ _]?\d{1,3}""".r

  /** A number, a date or a time other than a year, a long code, or an address. */
  private val LikeNoName =
    """(?s)(?!(19|20)\d\d$)[-+]?\d[\d.,:/ -]*|(\D*\d){5}.*|.*(\w@\w|://).*""".r

  private val SparkFile = """part-\d{5,}-[-0-9a-f]{36}[-.]c\d{3,}\..*""".r

  def isSparks(file: Path): Boolean = SparkFile.matches(file.getName)

  /** Such as `kg`, `m2`, `%` or `[1000 EUR]`, but not a code such as `A17`. */
  def mayBeUnit(field: String): Boolean = !MissingValue.matches(field.trim) &&
    (!hasDigit(field) || UnitWithDigits.matches(field.trim))

  private val UnitWithDigits = """[(\[].*[)\]]|([a-zA-Z]+/)?[a-zµ]+\^?[23](/[a-z]+)?""".r

  private val MaxTitleLines = 10

  private def hasDigit(field: String) = field.exists(_.isDigit)

  /**
   * With `--schema`, the first line is a header if at least half of its fields are the columns' names.
   *
   * @throws UserError if it has fewer of them, an earlier file's heading, or only common names
   */
  def namesColumns(
      firsts: Seq[(Path, Seq[String])],
      columns: Seq[StructField],
      known: FileConventions
  ): Boolean = {
    def names(fields: Seq[String]) = fields.count(it => Columns.named(columns, it.trim).nonEmpty)
    def mayBeHeader(fields: Seq[String]) = names(fields) > 0 || ColumnNames.areCommon(fields) ||
      fields.exists(field => known.headings.containsKey(CsvSource.plain(field)))
    val isHeader = firsts.exists { case (_, fields) => 2 * names(fields) >= fields.size }
    for (first <- firsts if !isHeader && mayBeHeader(first._2)) throw headerOrRow(first)
    isHeader
  }

  /** Spreadsheets often have a title above the header. Neither value of `header` would read that right. */
  def requireNoTitle(file: Path, dialect: CsvDialect): Unit = {
    val records = dialect.leadingRecordsOf(file, MaxTitleLines + 1).map(_.filter(_.trim.nonEmpty))
    val widest = records.maxBy(_.size)
    if (widest.size > 2 * records.head.size && !widest.exists(LikeNoName.matches))
      throw new UserError(
        s"${ReadErrors.shown(file.toString)} seems to have a title, " +
          s"'${CsvSource.listed(records.head)}', above its header '${CsvSource.listed(widest)}'; " +
          "delete the lines above the header, or give --option header=false if they are rows"
      )
  }

  def requireNoBlankRowAbove(firsts: Seq[(Path, Seq[String])]): Unit =
    for ((file, fields) <- firsts if fields.size > 1 && fields.forall(_.isBlank))
      throw new UserError(
        s"${ReadErrors.shown(file.toString)} begins with a line that has only separators; delete " +
          "the lines above the header, or give --option header=false if it has none"
      )

  def headerOrRow(first: (Path, Seq[String])): UserError = new UserError(
    s"${ReadErrors.shown(first._1.toString)} begins with '${CsvSource.listed(first._2)}', which " +
      "may be a header or a row; give --option header=true or --option header=false"
  )
}
