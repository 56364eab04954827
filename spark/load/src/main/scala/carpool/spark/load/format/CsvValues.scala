package carpool.spark.load.format

import java.text.DecimalFormatSymbols

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.csv.{CSVInferSchema, CSVOptions}
import org.apache.spark.sql.execution.datasources.PartitionedFile
import org.apache.spark.sql.types._

import carpool.metadata.catalog.FileConventions.Decimals
import carpool.metadata.common.UserError
import carpool.spark.hadoop.ReadErrors
import carpool.spark.load.format.Columns.{lower, named}
import carpool.spark.load.format.CsvSource.shown
import carpool.spark.load.source.SliceReader

/**
 * Passes over the fields of all the files, as text.
 *
 * @param firstLine empty if it is known to be a row
 */
private[load] final class CsvValues(
    files: NewFiles,
    options: Map[String, String],
    columns: StructType,
    firstLine: Seq[String]
) {
  import CsvValues._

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
  def inferred(wanted: Wanted): StructType = if (!settings.inferSchemaFlag) columns
  else {
    val changed = changesBy(sparkTypes, isChosen = false).map(_.column).toSet
    val typed = StructType(columns.indices.map(i => if (changed(i)) columns(i) else sparkTypes(i)))
    requireOneReading(typed, wanted)
    val all = StructType(typed.indices.map { i =>
      commaNumbers.get(i).filter(_ => typed(i).dataType == StringType).fold(typed(i)) { found =>
        typed(i).copy(dataType = typeOf(found, typed(i).name))
      }
    })
    hasCommaColumns = all != typed
    all
  }

  /** What the values look like, and so what a heading would stand out from. */
  def apparentTypes: Seq[DataType] =
    columns.indices.map(i => if (commaNumbers.contains(i)) DoubleType else sparkTypes(i).dataType)

  /** The columns that have only numbers, some with a decimal comma or a point between thousands. */
  private lazy val commaNumbers: Map[Int, CommaNumbers] =
    if (settings.delimiter == ",") Map.empty
    else {
      val slices = bySlice { (slice, records) =>
        val found = Array.fill(columns.size)(Option(CommaNumbers.Empty))
        while (found.exists(_.nonEmpty) && records.hasNext)
          for ((text, i) <- records.next().zipWithIndex if text != null)
            found(i) = found(i).flatMap(_.add(text, slice.toPath))
        found
      }
      val all = columns.indices.filter(i => slices.forall(_(i).nonEmpty))
      all.map(i => i -> slices.flatMap(_(i)).reduce(_ ++ _)).filter(_._2.example.nonEmpty).toMap
    }

  private def typeOf(numbers: CommaNumbers, column: String): DataType = {
    val symbols = new DecimalFormatSymbols(settings.locale)
    val hasCommas = symbols.getDecimalSeparator == ','
    if (!options.contains("locale") || hasCommas && !numbers.fits(symbols)) {
      val (file, text) = numbers.example.get
      val remedy =
        numbers.locale.fold("remove the marks between thousands")(it => s"give --option locale=$it")
      throw new UserError(
        s"the column $column of ${shown(file)} has numbers such as '$text'; $remedy if the comma " +
          "marks decimals. If it does not, state the column's type with --schema"
      )
    }
    numbers.decimalType.filter(_ => hasCommas).getOrElse(StringType)
  }

  /** A row such as `,kg,EUR` under the header would turn the columns of numbers into text. */
  def requireNoRowOfUnits(): Unit = if (settings.inferSchemaFlag) {
    def typesOf(inference: CSVInferSchema, known: Array[DataType], row: Array[String]) =
      inference.inferRowType(
        known,
        row.map(it => if (it != null && hasDecimalComma(it)) "0.5" else it)
      )
    def isText(kind: DataType) = kind == StringType || kind == NullType
    // A dash stands for a number without a unit.
    def hasOnlyDashes(row: Array[String]) =
      row.length > 1 && row.forall(it => it == null || it == "-")
    val wordRows = bySlice { (slice, records) =>
      records.take(if (slice.start == 0) 1 else 0).toSeq.collect {
        case row if typesOf(new CSVInferSchema(settings), noTypes, row).forall(isText) =>
          slice.toPath -> row
      }
    }.flatten
    lazy val below = bySlice { (slice, records) =>
      val (inference, rest) =
        (new CSVInferSchema(settings), records.drop(if (slice.start == 0) 1 else 0))
      var types = noTypes
      while (types.exists(_ != StringType) && rest.hasNext)
        types = typesOf(inference, types, rest.next())
      types
    }
    for {
      (file, row) <- wordRows
      i <- row.indices if row(i) != null && (CsvHeader.mayBeUnit(row(i)) || hasOnlyDashes(row))
      if below.forall(_(i) != StringType) && below.exists(_(i) != NullType)
    } throw new UserError(
      s"${shown(file)} seems to have a row of units under its header: the column ${columns(i).name} " +
        s"has '${ReadErrors.brief(row(i))}' there, and no other text; delete that line, or give " +
        "--schema with that column as a STRING if it is a row"
    )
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

  private lazy val sparkTypes: Seq[StructField] = {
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
    requireOneReading(columns, wanted)
    columns
  }

  /** How the columns of fractions are written, unless the user has chosen their types. */
  def decimalsOf(typed: StructType): java.util.Map[String, java.util.List[Decimals]] = (for {
    (column, spelling) <- typed.zip(spellings)
    if hasFractions(column.dataType) && spelling.decimals.nonEmpty
  } yield lower(column.name) -> spelling.decimals.asJava).toMap.asJava

  /** The decimal marks that the columns of fractions have had. */
  def decimalMarks: Seq[Char] = {
    val marked = marks.map(_._2).filter(it => it.showsStyle || it.ambiguous.nonEmpty)
    (marked.map(_.style.point) ++ Option.when(hasCommaColumns)(',')).distinct
  }

  private val spellings = IndexedSeq.fill(columns.size)(new NumberSpellings)

  /** By column of fractions, once [[changesBy]] has gone through the files. */
  private var marks = Seq.empty[(Int, NumberMarks)]
  private var hasCommaColumns = false

  /** Spark follows the locale only for a `DECIMAL`, and reads no other type with marks between thousands. */
  private def styleOf(kind: DataType) =
    if (kind.isInstanceOf[DecimalType]) NumberStyle.of(options) else NumberStyle('.', "")

  /** A file with commas between its fields has decimal points, unless a locale says otherwise. */
  private def mayBeAmbiguous = settings.delimiter != "," || NumberStyle.of(options).point != '.'

  private def changesBy(typed: Seq[StructField], isChosen: Boolean): Seq[Change] = {
    val types = typed.map(_.dataType).toArray
    val isSpelt = types.map(kind => !isChosen && hasFractions(kind))
    val isWatched = mayBeAmbiguous
    val marksByIndex = types.map(kind =>
      Option.when(isWatched && hasFractions(kind))(new NumberMarks(styleOf(kind)))
    )
    val changed = firstIn(types.indices.filter(types(_) != StringType)) { file =>
      val exact = new ExactValues(options, isChosen)
      (text, i) => {
        if (isSpelt(i)) spellings(i).add(text)
        marksByIndex(i).foreach(_.add(text.trim, file))
        exact.changes(text, types(i))
      }
    }
    val unchanged = types.indices.diff(changed.map(_.column))
    requireOneSpelling(unchanged)
    marks = unchanged.flatMap(i => marksByIndex(i).map(i -> _))
    changed
  }

  /** Versions that differ so would become one as numbers, and prices would sort wrongly as text. */
  private def requireOneSpelling(indexes: Seq[Int]): Unit = {
    val found = firstIn(indexes.filter(spellings(_).isInDoubt)) { _ => (text, i) =>
      spellings(i).mayHaveOtherSpelling(text)
    }
    for (Change(file, index, text) <- found.headOption)
      throw new UserError(
        s"the column ${columns(index).name} has numbers with and without trailing zeros, such " +
          s"as '$text' in ${ReadErrors.shown(file.toString)}. Give --schema: with a number " +
          "type if 1.1 and 1.10 are the same, or with STRING if they differ, as versions do"
      )
  }

  /** Refuses a column whose marks could mean something else, unless this command has said what they mean. */
  private def requireOneReading(typed: StructType, wanted: Wanted): Unit = {
    val earlier = wanted.earlierOptions
    val isStated = earlier.statesLocale || wanted.isChosen && NumberStyle.of(options).point == '.'
    val inFile = marks.map(_._2).filter(_.showsStyle).map(_.style.point).toSet
    lazy val hasCommasElsewhere = firstIn(typed.indices.diff(marks.map(_._1))) { _ => (text, _) =>
      hasDecimalComma(text.trim)
    }.nonEmpty
    // Spreadsheets that write decimal commas separate fields by semicolons.
    def isBorneOut(point: Char, text: String) =
      if (inFile.nonEmpty) inFile == Set(point)
      else
        earlier.haveHadMark(settings.delimiter, point) ||
        point == '.' && settings.delimiter != ";" && !text.contains(',') && !hasCommasElsewhere
    def place(file: Path, index: Int) = s"the column ${columns(index).name} of ${shown(file)}"
    for ((index, own) <- marks) {
      for ((file, text) <- own.ambiguous if !isStated && !isBorneOut(own.style.point, text))
        throw new UserError(
          s"the mark in '$text', in ${place(file, index)}, may mark decimals or thousands. Give " +
            "--option locale=en if the file has decimal points, or --option locale=de if it has " +
            "decimal commas. If these are no numbers, give --schema with a STRING"
        )
      for ((file, text) <- own.likeACode if wanted.columns.isEmpty)
        throw new UserError(
          s"all values in ${place(file, index)} have the shape of '$text', and may be codes or " +
            "numbers with points between thousands. Give --schema: with STRING for codes, or with " +
            "DECIMAL for numbers"
        )
    }
  }

  /** In each of these columns of each slice, the first value that the slice's test finds. */
  private def firstIn(indexes: Seq[Int])(newTest: Path => (String, Int) => Boolean): Seq[Change] =
    if (indexes.isEmpty) Nil
    else
      bySlice { (slice, records) =>
        val (isChanged, changes) = (newTest(slice.toPath), mutable.LinkedHashMap.empty[Int, Change])
        for (fields <- records; i <- indexes)
          if (fields(i) != null && isChanged(fields(i), i))
            changes.getOrElseUpdate(i, Change(slice.toPath, i, fields(i)))
        changes.values.toSeq
      }.flatten

  def bySlice[T](work: (PartitionedFile, Iterator[Array[String]]) => T): Seq[T] =
    files.mapSlices(texts, mode) { (slice, reader) =>
      reader.read(slice) { rows =>
        val records = rows.map { row =>
          Array.tabulate(row.numFields)(i => if (row.isNullAt(i)) null else row.getString(i))
        }
        work(slice, records)
      }
    }

  private def settings = new CSVOptions(options, false, "UTC")

  private def noTypes = Array.fill[DataType](columns.size)(NullType)
}

private object CsvValues {
  private def hasDecimalComma(text: String) =
    text.contains(',') && text.last != ',' && NumberStyle.Comma.reads(text)

  private def hasFractions(kind: DataType) =
    kind == DoubleType || kind == FloatType || kind.isInstanceOf[DecimalType]

  private final case class Change(file: Path, column: Int, text: String)
}
