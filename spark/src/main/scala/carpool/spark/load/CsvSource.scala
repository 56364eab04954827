package carpool.spark.load

import java.nio.charset.StandardCharsets.UTF_8

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.csv.{CSVInferSchema, CSVOptions}
import org.apache.spark.sql.execution.datasources.FileFormat
import org.apache.spark.sql.execution.datasources.csv.CSVUtils
import org.apache.spark.sql.types._

import carpool.pool.UserError
import carpool.pool.catalog.FileConventions
import carpool.spark.load.Columns.{lower, named}

/** `--format csv`. Spark reads its fields by position, whatever a file's header says. */
private object CsvSource extends SourceFormat {
  val name = "csv"

  def reader: FileFormat = new OneColumnCsvFormat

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
    val options =
      Map("header" -> hasHeader(firsts, chosen, wanted, known, files).toString) ++ dialect.options
    val settings = new CSVOptions(options, false, "UTC")
    val header = firsts.headOption.filter(_ => settings.headerFlag)
    // With this option the user has said that the headers do not matter.
    val checked = header.filterNot(_ => chosen.contains("enforceschema") && settings.enforceSchema)
    for (first <- checked) {
      requireSameHeaders(firsts)
      wanted.schema.foreach(schema => requireSameOrder(first, schema, files.folderColumns))
    }
    if (OneColumnCsvFormat.keepsEmptyLines(chosen)) {
      requireOneColumn(firsts, wanted)
      if (settings.headerFlag) dialect.requireHeaderOnFirstLine()
    } else if (firsts.exists(_._2.size == 1)) dialect.requireNoEmptyLines(settings.headerFlag)

    if (firsts.isEmpty) Reading(options, wanted.types.getOrElse(new StructType))
    else if (settings.singleVariantColumn.nonEmpty) Reading(options, files.inferColumns(options))
    else {
      val columns = columnsOf(firsts.head._2, settings, wanted, files.folderColumns)
      val own = checked.fold(FileConventions.NONE)(first => conventionsOf(first._2, columns))
      known.`with`(own, shown(firsts.head._1))
      val values = new Values(files, options, columns, header.map(_._2))
      values.requireFolderValues()
      if (wanted.columns.nonEmpty) Reading(options, values.checked(wanted), own)
      else {
        if (!chosen.contains("header")) requireNames(firsts.head, values, settings)
        Reading(options, values.inferred, own)
      }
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

  /**
   * Without `--schema`, the first line is the header. With it, it is if at least half of its fields
   * are the columns' names. It is a row if it has none of them, no heading of an earlier file, and
   * not just common names of columns, and if the files do not all begin with it. A wrong guess would lose a row, or add one.
   */
  private def hasHeader(
      firsts: Seq[(Path, Seq[String])],
      chosen: Map[String, String],
      wanted: Wanted,
      known: FileConventions,
      files: NewFiles
  ): Boolean = chosen.contains("header") || wanted.schema.forall { schema =>
    def names(fields: Seq[String]) =
      fields.count(field => named(schema ++ files.folderColumns, field.trim).nonEmpty)
    val isHeader = firsts.exists { case (_, fields) => 2 * names(fields) >= fields.size }
    def mayBeHeader(fields: Seq[String]) = names(fields) > 0 || ColumnNames.areCommon(fields) ||
      fields.exists(field => known.headings.containsKey(plain(field)))
    // Above a column of another type, a heading is refused as malformed.
    val beginAlike = firsts.size > 1 && firsts.forall(_._2 == firsts.head._2) &&
      schema.forall(_.dataType == StringType)
    for (first <- firsts if !isHeader && (beginAlike || mayBeHeader(first._2)))
      throw headerOrRow(first)
    isHeader
  }

  /**
   * Refuses a first line that nothing shows to be a header. Text above numbers or dates shows it,
   * unless other fields, apart from years, fit the numbers or dates below them.
   * So do common names of columns, unless Spark named the file, or the rows have such words too.
   */
  private def requireNames(
      first: (Path, Seq[String]),
      values: Values,
      settings: CSVOptions
  ): Unit = {
    val ((file, fields), inference) = (first, new CSVInferSchema(settings))
    val aboveTypes = values.sparkTypes.map(_.dataType).zip(fields).collect {
      case (kind, field) if kind != StringType && !MissingValue.matches(field.trim) =>
        field -> (inference.inferField(kind, field) == StringType)
    }
    val isHeader =
      if (aboveTypes.nonEmpty)
        aboveTypes.exists(_._2) &&
        aboveTypes.forall { case (field, isText) => isText || Year.matches(field) }
      else
        ColumnNames.areCommon(fields) && !SparkFile.matches(file.getName) &&
        !values.resemble(fields)
    if (!isHeader) {
      // A malformed row shows no types, and is the more useful thing to name.
      values.requireWellFormed()
      throw headerOrRow(first)
    }
  }

  /** How programs write a number or a date that is missing, or that could not be computed. */
  private val MissingValue =
    """(?i)|[#<]?n/?a>?|na[nt]|null|nil|none|unknown|\\N|[-?.]+|[-+]?inf|#[\w/]+[!?]""".r

  private val Year = """(19|20)\d\d""".r

  private val SeparatorLine = "(?i)sep=.".r

  private val SparkFile = """part-\d{5,}-[-0-9a-f]{36}[-.]c\d{3,}\..*""".r

  private def headerOrRow(first: (Path, Seq[String])) = new UserError(
    s"${shown(first._1)} begins with '${listed(first._2)}', which may be a header or a row; give " +
      "--option header=true or --option header=false"
  )

  private def requireOneColumn(firsts: Seq[(Path, Seq[String])], wanted: Wanted): Unit =
    if (firsts.exists(_._2.size > 1) || wanted.columns.exists(_.size > 1))
      throw new UserError(
        "an empty line can be a row only in files of one column; leave out --option " +
          OneColumnCsvFormat.Key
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

  /** Passes over the fields of all the files, as text. */
  private final class Values(
      files: NewFiles,
      options: Map[String, String],
      columns: StructType,
      header: Option[Seq[String]]
  ) {
    private val texts = Reading(options, StructType(columns.map(_.copy(dataType = StringType))))
    private val mode = if (SourceFormat.isStrict(options)) "DROPMALFORMED" else options("mode")

    def requireWellFormed(): Unit = if (SourceFormat.isStrict(options))
      files.mapSlices(texts, SliceReader.Refuse)((slice, reader) => reader.count(slice))

    def requireFolderValues(): Unit =
      if (columns.exists(column => named(files.folderColumns, column.name).nonEmpty)) {
        // The survey leaves this column out, and Spark then does not count a record's fields.
        requireWellFormed()
        FolderValues.requireRepeated(files, texts, hasNulls = true, hasEmptyStrings = false)
      }

    /** Whether a row repeats a field of the first line, or could pass for a header as well. */
    def resemble(first: Seq[String]): Boolean = bySlice { (_, records) =>
      records.exists(row => row.lazyZip(first).exists(_ == _) || ColumnNames.areCommon(row.toSeq))
    }.contains(true)

    /** The types that Spark infers, except that a column whose values one would change is text. */
    def inferred: StructType = if (!settings.inferSchemaFlag) columns
    else {
      val changed = changesBy(sparkTypes, isChosen = false).map(_.column).toSet
      StructType(columns.indices.map(i => if (changed(i)) columns(i) else sparkTypes(i)))
    }

    lazy val sparkTypes: Seq[StructField] = {
      val found = bySlice { (_, records) =>
        // A header that comes again is not a value. The survey refuses it as malformed.
        val rows = records.filterNot(fields => header.exists(_.sameElements(fields)))
        rows.foldLeft(noTypes)(new CSVInferSchema(settings).inferRowType)
      }
      val inference = new CSVInferSchema(settings)
      // Of two types that have nothing in common, Spark makes the type of no value at all.
      def merge(one: Array[DataType], other: Array[DataType]) =
        inference.mergeRowTypes(one, other).lazyZip(one).map { (merged, own) =>
          if (merged == NullType && own != NullType) StringType else merged
        }
      inference.toStructFields(found.reduce(merge), columns.names).toSeq
    }

    def checked(wanted: Wanted): StructType = {
      for (Change(file, index, text) <- changesBy(columns, wanted.isChosen).headOption)
        throw new ExactValues(options, wanted.isChosen)
          .refusal(file.toString, columns(index).name, text, columns(index).dataType)
      columns
    }

    /** The first change in each column of each slice. */
    private def changesBy(typed: Seq[StructField], isChosen: Boolean): Seq[Change] = {
      val types = typed.map(_.dataType).toArray
      if (types.forall(_ == StringType)) Nil
      else
        bySlice { (file, records) =>
          val exact = new ExactValues(options, isChosen)
          val changes = mutable.LinkedHashMap.empty[Int, Change]
          for (fields <- records; i <- types.indices)
            if (fields(i) != null && exact.changes(fields(i), types(i)))
              changes.getOrElseUpdate(i, Change(file, i, fields(i)))
          changes.values.toSeq
        }.flatten
    }

    private def bySlice[T](work: (Path, Iterator[Array[String]]) => T): Seq[T] =
      files.mapSlices(texts, mode) { (slice, reader) =>
        reader.read(slice) { rows =>
          val records = rows.map { row =>
            Array.tabulate(row.numFields)(i => if (row.isNullAt(i)) null else row.getString(i))
          }
          work(slice.toPath, records)
        }
      }

    private def settings = new CSVOptions(options, false, "UTC")

    private def noTypes = Array.fill[DataType](columns.size)(NullType)
  }

  private final case class Change(file: Path, column: Int, text: String)

  private def plain(name: String) = lower(name.trim)

  private def listed(fields: Seq[String]) = ReadErrors.brief(fields.mkString(", "))

  private def shown(file: Path) = ReadErrors.shown(file.toString)
}
