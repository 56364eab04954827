package carpool.spark.load

import scala.collection.mutable

import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.csv.{CSVInferSchema, CSVOptions}
import org.apache.spark.sql.execution.datasources.FileFormat
import org.apache.spark.sql.execution.datasources.csv.{CSVFileFormat, CSVUtils}
import org.apache.spark.sql.types._

import carpool.pool.UserError
import carpool.spark.load.Columns.{lower, named}

/** `--format csv`. Spark reads its fields by position, whatever a file's header says. */
private object CsvSource extends SourceFormat {
  val name = "csv"

  def reader: FileFormat = new CSVFileFormat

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
    val options =
      Map("header" -> hasHeader(firsts, chosen, wanted, files).toString) ++ dialect.options
    val settings = new CSVOptions(options, false, "UTC")
    val header = firsts.headOption.filter(_ => settings.headerFlag)
    // With this option the user has said that the headers do not matter.
    if (header.nonEmpty && !(chosen.contains("enforceschema") && settings.enforceSchema)) {
      requireSameHeaders(firsts)
      wanted.schema.foreach(schema => requireSameOrder(header.get, schema, files.folderColumns))
    }
    if (firsts.exists(_._2.size == 1)) dialect.requireNoEmptyLines()

    if (firsts.isEmpty) Reading(options, wanted.types.getOrElse(new StructType))
    else if (settings.singleVariantColumn.nonEmpty) Reading(options, files.inferColumns(options))
    else {
      val columns = columnsOf(firsts.head._2, settings, wanted, files.folderColumns)
      val values = new Values(files, options, columns, header.map(_._2))
      values.requireFolderValues()
      if (wanted.columns.nonEmpty) Reading(options, values.checked(wanted))
      else {
        if (!chosen.contains("header")) requireNames(firsts, values, settings)
        Reading(options, values.inferred)
      }
    }
  }

  /**
   * Without `--schema`, the first line is the header. With it, it is if at least half of its fields
   * are the columns' names, and is a row if none is. A wrong guess would lose a row, or add one.
   */
  private def hasHeader(
      firsts: Seq[(Path, Seq[String])],
      chosen: Map[String, String],
      wanted: Wanted,
      files: NewFiles
  ): Boolean = chosen.contains("header") || wanted.schema.forall { schema =>
    def names(fields: Seq[String]) =
      fields.count(field => named(schema ++ files.folderColumns, field.trim).nonEmpty)
    val isHeader = firsts.exists { case (_, fields) => 2 * names(fields) >= fields.size }
    for (first <- firsts if !isHeader && names(first._2) > 0) throw headerOrRow(first)
    isHeader
  }

  /**
   * Spark writes no header unless asked to. Such a file has numbers or dates above its own.
   * If it has only text, the signs are its name, and a first line whose values the rows have too.
   */
  private def requireNames(
      firsts: Seq[(Path, Seq[String])],
      values: Values,
      settings: CSVOptions
  ): Unit = {
    val (first @ (file, fields), inference) = (firsts.head, new CSVInferSchema(settings))
    val aboveTypes = values.sparkTypes.map(_.dataType).zip(fields).collect {
      case (kind, field) if kind != StringType && field.nonEmpty =>
        inference.inferField(kind, field)
    }
    def isText(field: String) = field.isEmpty || inference.inferField(NullType, field) == StringType
    val mayBeRow =
      if (aboveTypes.nonEmpty) !aboveTypes.contains(StringType)
      // Several files that begin alike have a header.
      else
        firsts.size == 1 &&
        (SparkFile.matches(file.getName) || !fields.forall(isText) || values.repeatAnyOf(fields))
    if (mayBeRow) throw headerOrRow(first)
  }

  private val SeparatorLine = "(?i)sep=.".r

  private val SparkFile = """part-\d{5,}-[-0-9a-f]{36}[-.]c\d{3,}\..*""".r

  private def headerOrRow(first: (Path, Seq[String])) = new UserError(
    s"${shown(first._1)} begins with '${listed(first._2)}', which may be a header or a row; give " +
      "--option header=true or --option header=false"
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

    def requireFolderValues(): Unit =
      if (columns.exists(column => named(files.folderColumns, column.name).nonEmpty)) {
        // The survey leaves this column out, and Spark then does not count a record's fields.
        if (SourceFormat.isStrict(options))
          files.mapSlices(texts, SliceReader.Refuse)((slice, reader) => reader.count(slice))
        FolderValues.requireRepeated(files, texts, hasNulls = true)
      }

    def repeatAnyOf(first: Seq[String]): Boolean =
      bySlice((_, records) => records.exists(_.lazyZip(first).exists(_ == _))).contains(true)

    /** The types that Spark infers, except that a column whose values one would change is text. */
    def inferred: StructType = {
      val changed = changesBy(sparkTypes, isChosen = false).map(_.column).toSet
      StructType(columns.indices.map(i => if (changed(i)) columns(i) else sparkTypes(i)))
    }

    lazy val sparkTypes: Seq[StructField] =
      if (!settings.inferSchemaFlag) columns
      else {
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
