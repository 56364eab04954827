package carpool.spark.load.format

import org.apache.hadoop.fs.Path
import org.apache.spark.sql.types._

import carpool.metadata.common.UserError
import carpool.spark.hadoop.ReadErrors
import carpool.spark.load.format.Columns.named

/**
 * Refuses a Parquet or ORC file whose own columns do not fit those that it is to be read with.
 *
 * @param isMerged whether the user has allowed the file to lack columns
 * @param widens whether the reader gives every value of one type unchanged as the other
 * @param typeHint ends the refusal of a type
 */
private[load] final class ColumnComparison(
    file: Path,
    wanted: Wanted,
    isMerged: Boolean,
    widens: (DataType, DataType) => Boolean,
    typeHint: String = ""
) {

  /** @param prefix the path of the struct that has these fields, such as `at.`, or empty */
  def requireFields(
      prefix: String,
      names: Seq[String],
      typeOf: String => DataType,
      columns: Seq[StructField]
  ): Unit = {
    // `--schema` may leave columns out.
    for (name <- names if !wanted.isChosen && named(columns, name).isEmpty) {
      val advice =
        if (wanted.table.isEmpty)
          "give --option mergeSchema=true to take the columns of all files"
        else "give --schema to leave it out, or replace the table with --option mergeSchema=true"
      refuse(s"has the column $prefix$name, which ${wanted.owner} lacks; $advice")
    }
    for (column <- columns) names.find(_.equalsIgnoreCase(column.name)) match {
      case Some(name) => compare(prefix + name, typeOf(name), column.dataType)
      case None if isMerged =>
      case None =>
        refuse(
          s"lacks the column $prefix${column.name} of ${wanted.owner}, and has " +
            s"${ReadErrors.brief(names.mkString(", "))}; check the name, or give " +
            "--option mergeSchema=true to fill it with NULL"
        )
    }
  }

  private def compare(path: String, found: DataType, column: DataType): Unit =
    (found, column) match {
      case (_, _: VariantType) =>
      case (_, custom: UserDefinedType[_]) => compare(path, found, custom.sqlType)
      case (own: StructType, other: StructType) =>
        requireFields(s"$path.", own.names.toSeq, own(_).dataType, other)
      case (own: ArrayType, other: ArrayType) => compare(path, own.elementType, other.elementType)
      case (own: MapType, other: MapType) =>
        compare(path, own.keyType, other.keyType)
        compare(path, own.valueType, other.valueType)
      case _ if widens(found, column) =>
      case _ =>
        refuse(
          s"has $path as ${found.sql}, which would be changed by its type in ${wanted.owner}, " +
            s"${column.sql}; load all of the files with a --schema whose type holds every " +
            s"value, or write them with one type$typeHint"
        )
    }

  private def refuse(problem: String): Unit =
    throw new UserError(s"${ReadErrors.shown(file.toString)} $problem")
}
