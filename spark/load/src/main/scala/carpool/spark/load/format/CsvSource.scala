package carpool.spark.load.format

import java.nio.charset.StandardCharsets.UTF_8

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.csv.{CSVInferSchema, CSVOptions}
import org.apache.spark.sql.execution.datasources.FileFormat
import org.apache.spark.sql.execution.datasources.csv.CSVUtils
import org.apache.spark.sql.types._

import carpool.metadata.catalog.FileConventions
import carpool.metadata.catalog.FileConventions.Decimals
import carpool.metadata.common.UserError
import carpool.spark.hadoop.ReadErrors
import carpool.spark.load.format.Columns.{lower, named}
import carpool.spark.load.source.SliceReader

/** `--format csv`. Spark reads its fields by position, whatever a file's header says. */
private[load] object CsvSource extends SourceFormat {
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
    val isHeaderGuessed = !chosen.contains("header")
    val hasHeader = !isHeaderGuessed ||
      wanted.schema.forall(it => CsvHeader.namesColumns(firsts, it ++ files.folderColumns, known))
    val options =
      Map("header" -> hasHeader.toString) ++ dialect.options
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
      val mayBeHeader = Option.when(settings.headerFlag || isHeaderGuessed)(firsts.head._2)
      val values = new Values(files, options, columns, mayBeHeader.getOrElse(Nil))
      values.requireFolderValues()
      def firstLine =
        new CsvHeader(firsts, values.sparkTypes.map(_.dataType), values.likeness, settings)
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
      if (wanted.columns.isEmpty) header.foreach(CsvHeader.requireNoPadding(_, chosen))
      val typed = if (wanted.columns.isEmpty) values.inferred else values.checked(wanted)
      if (wanted.columns.isEmpty) values.requireDecimalPoints(typed)
      val conventions =
        new FileConventions(own.headings, own.durationUnits, values.decimalsOf(typed))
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
  private val Thousands = """[-+]?[1-9]\d{0,2}\.\d{3}""".r
  private val DecimalComma = """[-+]?[\d.]+,\d+""".r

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

  /**
   * Passes over the fields of all the files, as text.
   *
   * @param firstLine empty if it is known to be a row
   */
  private final class Values(
      files: NewFiles,
      options: Map[String, String],
      columns: StructType,
      firstLine: Seq[String]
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

    /** The types that Spark infers, except that a column whose values one would change is text. */
    def inferred: StructType = if (!settings.inferSchemaFlag) columns
    else {
      val changed = changesBy(sparkTypes, isChosen = false).map(_.column).toSet
      StructType(columns.indices.map(i => if (changed(i)) columns(i) else sparkTypes(i)))
    }

    /** By slice, the types of the rows below the first line, and whether one repeats a field of it. */
    private lazy val belowFirstLine: Seq[(Array[DataType], Boolean)] = bySlice { (_, records) =>
      val (first, inference) = (firstLine.toArray, new CSVInferSchema(settings))
      // A header that comes again is not a value. The survey refuses it as malformed.
      records.filterNot(first.sameElements(_)).foldLeft((noTypes, false)) {
        case ((types, repeats), row) =>
          (inference.inferRowType(types, row), repeats || row.lazyZip(first).exists(_ == _))
      }
    }

    def likeness: CsvHeader.Likeness = new CsvHeader.Likeness(
      belowFirstLine.exists(_._2),
      bySlice((_, records) => records.exists(row => ColumnNames.areCommon(row.toSeq)))
        .contains(true)
    )

    lazy val sparkTypes: Seq[StructField] = {
      val found = belowFirstLine.map(_._1)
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

    /** How the columns of fractions are written, unless the user has chosen their types. */
    def decimalsOf(typed: StructType): java.util.Map[String, java.util.List[Decimals]] = (for {
      (column, spelling) <- typed.zip(spellings)
      if hasFractions(column.dataType) && spelling.decimals.nonEmpty
    } yield lower(column.name) -> spelling.decimals.asJava).toMap.asJava

    private val spellings = IndexedSeq.fill(columns.size)(new NumberSpellings)

    private def changesBy(typed: Seq[StructField], isChosen: Boolean): Seq[Change] = {
      val types = typed.map(_.dataType).toArray
      val isSpelt = types.map(kind => !isChosen && hasFractions(kind))
      val changed = firstIn(types.indices.filter(types(_) != StringType)) { () =>
        val exact = new ExactValues(options, isChosen)
        (text, i) => {
          if (isSpelt(i)) spellings(i).add(text)
          exact.changes(text, types(i))
        }
      }
      requireOneSpelling(types.indices.diff(changed.map(_.column)))
      changed
    }

    /** Versions that differ so would become one as numbers, and prices would sort wrongly as text. */
    private def requireOneSpelling(indexes: Seq[Int]): Unit = {
      val found = firstIn(indexes.filter(spellings(_).isInDoubt)) { () => (text, i) =>
        spellings(i).mayHaveOtherSpelling(text)
      }
      for (Change(file, index, text) <- found.headOption)
        throw new UserError(
          s"the column ${columns(index).name} has numbers with and without trailing zeros, such " +
            s"as '$text' in ${ReadErrors.shown(file.toString)}. Give --schema: with a number " +
            "type if 1.1 and 1.10 are the same, or with STRING if they differ, as versions do"
        )
    }

    /** Spreadsheets that write decimal commas separate fields by semicolons, and write 1001 as 1.001. */
    def requireDecimalPoints(typed: StructType): Unit = if (settings.delimiter != ",") {
      val (numbers, others) = typed.indices.partition(i => hasFractions(typed(i).dataType))
      def find(indexes: Seq[Int])(test: String => Boolean) =
        firstIn(indexes)(() => (text, _) => test(text.trim)).headOption
      for {
        Change(file, index, text) <- find(numbers)(Thousands.matches)
        if find(numbers)(it => it.contains('.') && !Thousands.matches(it)).isEmpty
        if settings.delimiter == ";" || find(others)(DecimalComma.matches).nonEmpty
      } throw new UserError(
        s"the point in '$text', in the column ${columns(index).name} of ${shown(file)}, may mark " +
          "decimals or thousands. Give --schema: with a number type for decimals, or with STRING " +
          "for thousands"
      )
    }

    /** In each of these columns of each slice, the first value that the slice's test finds. */
    private def firstIn(indexes: Seq[Int])(newTest: () => (String, Int) => Boolean): Seq[Change] =
      if (indexes.isEmpty) Nil
      else
        bySlice { (file, records) =>
          val (isChanged, changes) = (newTest(), mutable.LinkedHashMap.empty[Int, Change])
          for (fields <- records; i <- indexes)
            if (fields(i) != null && isChanged(fields(i), i))
              changes.getOrElseUpdate(i, Change(file, i, fields(i)))
          changes.values.toSeq
        }.flatten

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

  private def hasFractions(kind: DataType) =
    kind == DoubleType || kind == FloatType || kind.isInstanceOf[DecimalType]

  private final case class Change(file: Path, column: Int, text: String)

  def plain(name: String) = lower(name.trim)

  def listed(fields: Seq[String]) = ReadErrors.brief(fields.mkString(", "))

  private def shown(file: Path) = ReadErrors.shown(file.toString)
}
