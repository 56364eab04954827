package carpool.spark.load.format

import java.nio.charset.StandardCharsets.UTF_8

import scala.jdk.CollectionConverters._

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.csv.CSVOptions
import org.apache.spark.sql.execution.datasources.FileFormat
import org.apache.spark.sql.execution.datasources.csv.CSVUtils
import org.apache.spark.sql.types._

import carpool.metadata.catalog.FileConventions
import carpool.metadata.common.UserError
import carpool.spark.hadoop.ReadErrors
import carpool.spark.load.format.Columns.{lower, named}

/** `--format csv`. Spark reads its fields by position, whatever a file's header says. */
private[load] object CsvSource extends SourceFormat {
  val name = "csv"

  def reader: FileFormat = new EmptyRowsCsvFormat

  val defaults: Map[String, String] = Map("inferschema" -> "true")

  protected def optionNames: Iterable[String] = CSVOptions.getAllOptions

  def examine(files: NewFiles, chosen: Map[String, String], wanted: Wanted): Reading = {
    val dialect = new CsvDialect(files, chosen)
    val firsts = dialect.firstRecords
    for (
      (file, fields) <- firsts
      if SeparatorLine.matches(fields.mkString(",")) && !chosen.contains("header")
    )
      throw new UserError(
        s"${shown(file)} begins with a line that names its separator, as some programs write for " +
          "Excel; delete that line, which would be taken for the header"
      )
    val known = knownHeadings(wanted, files.conf)
    val isHeaderGuessed = !chosen.contains("header")
    val hasHeader = !isHeaderGuessed ||
      wanted.schema.forall(it => CsvHeader.namesColumns(firsts, it ++ files.folderColumns, known))
    val options =
      Map("header" -> hasHeader.toString) ++ dialect.options
    val settings = new CSVOptions(options, false, "UTC")
    val header = firsts.headOption.filter(_ => settings.headerFlag)
    // With this option the user has said that the headers do not matter.
    if (settings.headerFlag && !chosen.contains("enforceschema"))
      CsvHeader.requireNoBlankRowAbove(firsts)
    val checked = header.filterNot(_ => chosen.contains("enforceschema") && settings.enforceSchema)
    for (first <- checked) {
      requireSameHeaders(firsts)
      wanted.schema.foreach(schema => requireSameOrder(first, schema, files.folderColumns))
    }
    if (EmptyRowsCsvFormat.keepsEmptyLines(chosen)) {
      requireOneColumn(firsts, wanted)
      if (settings.headerFlag) dialect.requireHeaderOnFirstLine()
    } else if (firsts.exists(_._2.size == 1)) dialect.requireNoEmptyLines(settings.headerFlag)

    if (firsts.isEmpty) Reading(options, wanted.types.getOrElse(new StructType))
    else if (settings.singleVariantColumn.nonEmpty) Reading(options, files.inferColumns(options))
    else {
      val padding = new CsvPadding(firsts, header.nonEmpty, chosen, wanted)
      val columns = columnsOf(padding.names(firsts.head._2), settings, wanted, files.folderColumns)
      val own = checked.fold(FileConventions.NONE)(first => conventionsOf(first._2, columns))
      known.`with`(own, shown(firsts.head._1))
      val mayBeHeader = Option.when(settings.headerFlag || isHeaderGuessed)(firsts.head._2)
      val values = new CsvValues(files, options, columns, mayBeHeader.getOrElse(Nil))
      val spaces = padding.judge(values, settings.delimiter)
      if (spaces.options.nonEmpty) return examine(files, chosen ++ spaces.options, wanted)
      values.requireFolderValues()
      if (wanted.columns.isEmpty && header.nonEmpty) values.requireNoRowOfUnits()
      def firstLine =
        new CsvHeader(firsts, values.apparentTypes, values.likeness, settings)
      val isInDoubt =
        if (wanted.columns.isEmpty) isHeaderGuessed && !firstLine.isClearlyHeader
        // Above a column of another type, a heading is refused as malformed.
        else !hasHeader && columns.forall(_.dataType == StringType) && !firstLine.isClearlyRow
      if (isInDoubt) {
        CsvHeader.requireNoTitle(firsts.head._1, dialect)
        // A malformed row shows no types, and is the more useful thing to name.
        values.requireWellFormed()
        throw CsvHeader.headerOrRow(firsts.head)
      }
      spaces.requireNoDoubt()
      dialect.requireNoEmptyRows()
      val typed = if (wanted.columns.isEmpty) values.inferred(wanted) else values.checked(wanted)
      val spelt = padding.notedIn(own.withDecimals(values.decimalsOf(typed)))
      val conventions =
        wanted.earlierOptions.notingMarks(settings.delimiter, values.decimalMarks, spelt)
      wanted.conventions.`with`(conventions, Units.listedPaths(files.paths))
      Reading(options, typed, conventions)
    }
  }

  private def conventionsOf(header: Seq[String], columns: StructType): FileConventions = {
    val headings = header.map(plain)
    val distinct = headings.zip(columns.names.map(lower)).filter { case (heading, _) =>
      heading.nonEmpty && headings.count(_ == heading) == 1
    }
    new FileConventions(distinct.toMap.asJava, java.util.Map.of())
  }

  /** The headings that the table remembers, or else those of a file that an earlier release loaded. */
  private def knownHeadings(wanted: Wanted, loadConf: Configuration): FileConventions =
    if (!wanted.conventions.headings.isEmpty || !wanted.isChosen) wanted.conventions
    else
      wanted
        .fromEarlierFile(name, loadConf) { (load, file, conf) =>
          val options = load.options.asScala.map { case (key, value) => lower(key) -> value }.toMap
          val columns = DataType.fromJson(load.fileSchemaJson).asInstanceOf[StructType]
          val text = new TextFile(file, TextFile.charsetOf(options).getOrElse(UTF_8), conf)
          val header =
            CsvDialect.firstRecord(text, options).filter(_ => options("header").toBoolean)
          conventionsOf(header.getOrElse(Nil), columns)
        }
        .getOrElse(FileConventions.NONE)

  private val SeparatorLine = "(?i)sep=.".r

  private def requireOneColumn(firsts: Seq[(Path, Seq[String])], wanted: Wanted): Unit =
    if (firsts.exists(_._2.size > 1) || wanted.columns.exists(_.size > 1))
      throw new UserError(
        "an empty line can be a row only in files of one column; leave out --option " +
          EmptyRowsCsvFormat.KeepLinesKey
      )

  private def requireSameHeaders(firsts: Seq[(Path, Seq[String])]): Unit = {
    val (firstFile, first) = firsts.head
    for ((file, fields) <- firsts if fields.map(plain) != first.map(plain))
      throw new UserError(
        s"cannot read ${shown(file)}: its header is '${listed(fields)}', not '${listed(first)}' " +
          s"as in ${shown(firstFile)}; give all files the same columns in the same order, or " +
          "give --option header=false if they have no header"
      )
  }

  /** `--schema` may rename a column, but not give it the name of another. */
  private def requireSameOrder(
      header: (Path, Seq[String]),
      schema: StructType,
      folderColumns: StructType
  ): Unit = {
    val (file, fields) = header
    val names = fields.filter(field => named(folderColumns, field.trim).isEmpty).map(plain)
    val isMoved = schema.names.map(plain).zipWithIndex.exists { case (name, index) =>
      names.contains(name) && !names.lift(index).contains(name)
    }
    if (isMoved)
      throw new UserError(
        s"cannot read ${shown(file)}: its header is '${listed(fields)}', not " +
          s"'${listed(schema.names.toSeq)}'; give --schema the columns in the header's order"
      )
  }

  /** One for each field. Those whose types are not known are strings. */
  private def columnsOf(
      first: Seq[String],
      settings: CSVOptions,
      wanted: Wanted,
      folderColumns: StructType
  ): StructType = wanted.types match {
    case Some(types) if !settings.headerFlag => types
    case Some(types) if wanted.isChosen =>
      StructType(first.zipWithIndex.foldLeft(types: Seq[StructField]) {
        case (all, (field, index)) =>
          val repeated = named(folderColumns, field.trim).map(_.copy(dataType = StringType))
          all.patch(index, repeated, 0)
      })
    case types =>
      // A column that the table lacks keeps its name, for which the append is then refused.
      val names = CSVUtils.makeSafeHeader(first.toArray, caseSensitive = false, settings)
      StructType(names.map { name =>
        types.flatMap(named(_, name)).getOrElse(StructField(name, StringType))
      })
  }

  def plain(name: String) = lower(name.trim)

  def listed(fields: Seq[String]) = ReadErrors.brief(fields.mkString(", "))

  def shown(file: Path) = ReadErrors.shown(file.toString)
}
