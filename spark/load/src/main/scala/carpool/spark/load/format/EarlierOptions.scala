package carpool.spark.load.format

import scala.jdk.CollectionConverters._

import org.apache.spark.sql.types._

import carpool.metadata.catalog.{FileConventions, SourceFiles, Table}
import carpool.metadata.common.UserError

/**
 * How a table's loads in one format have read their files, where the same text could become two values.
 * A table notes that in its conventions. For one of an earlier release, its segments tell.
 *
 * @param statesLocale whether this command has a locale of its own
 */
private[load] final class EarlierOptions(
    table: Option[Table],
    format: String,
    val statesLocale: Boolean
) {
  import EarlierOptions._

  private val loads: Seq[SourceFiles] = table.toSeq
    .flatMap(_.segments.asScala)
    .flatMap(segment => Option(segment.load).flatMap(load => Option(load.source)))
    .filter(_.format == format)

  /** The options of each load whose rows the table still has, unless it is known to be of another format. */
  def ofEachLoad: Seq[Map[String, String]] = table.toSeq
    .flatMap(_.segments.asScala)
    .filter(it => Option(it.load).flatMap(load => Option(load.source)).forall(_.format == format))
    .flatMap(ReadOptions.recordedIn)

  /** Whether earlier files with this separator have had numbers with that decimal mark, and none another. */
  def haveHadMark(separator: String, mark: Char): Boolean =
    marks.filter(_.init == separator) == Seq(s"$separator$mark")

  def notingMarks(separator: String, own: Seq[Char], in: FileConventions): FileConventions =
    noting(MarksKey, marks ++ own.map(mark => s"$separator$mark"), in)

  /** Each is a separator and a decimal mark. An earlier release's loads count only if they are all alike. */
  private lazy val marks: Seq[String] = noted(MarksKey).getOrElse {
    val all = ofEachLoad.map { options =>
      options.getOrElse("sep", options.getOrElse("delimiter", ",")) + NumberStyle.of(options).point
    }
    if (all.distinct.size == 1) all.take(1) else Nil
  }

  private def noted(key: String): Option[Seq[String]] =
    table
      .flatMap(it => Option(it.history.conventions.options.get(s"$format.$key")))
      .map(_.asScala.toSeq)

  /** @param unstated stands for a load of an earlier release that did not have the option */
  def valuesOf(key: String, unstated: String): Seq[String] =
    noted(key).getOrElse(loads.map(_.options.getOrDefault(key, unstated)).distinct)

  def noting(key: String, values: Seq[String], in: FileConventions): FileConventions =
    in.withOption(s"$format.$key", values.distinct.asJava)

  /** The options, with the table's locale if they have none. */
  def withLocale(options: Map[String, String], columns: Option[StructType]): Map[String, String] =
    if (options.contains(LocaleKey)) options
    else if (locales.map(decimalMark).distinct.size <= 1)
      options ++ locales.findLast(_.nonEmpty).map(LocaleKey -> _)
    else if (!columns.exists(hasDecimals)) options
    else {
      val choices = locales.map(it => s"--option locale=${if (it.isEmpty) "en" else it}")
      throw new UserError(
        "the table's earlier files differ in their decimal marks, so 1.500 could mean two numbers; " +
          s"give ${choices.distinct.mkString(" or ")}"
      )
    }

  def notingLocale(options: Map[String, String], in: FileConventions): FileConventions =
    if (format != CsvSource.name && format != JsonSource.name) in
    else noting(LocaleKey, locales :+ options.getOrElse(LocaleKey, ""), in)

  /** An empty one is Spark's default. */
  private def locales = valuesOf(LocaleKey, unstated = "")
}

private object EarlierOptions {
  private val LocaleKey = "locale"
  private val MarksKey = "decimal-marks"

  private def decimalMark(tag: String) =
    NumberStyle.of(Map(LocaleKey -> tag)).point

  private def hasDecimals(kind: DataType): Boolean = kind match {
    case struct: StructType => struct.exists(field => hasDecimals(field.dataType))
    case array: ArrayType => hasDecimals(array.elementType)
    case map: MapType => hasDecimals(map.valueType)
    case _ => kind.isInstanceOf[DecimalType]
  }
}
