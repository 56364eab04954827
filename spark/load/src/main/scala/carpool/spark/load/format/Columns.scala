package carpool.spark.load.format

import java.util.Locale

import scala.jdk.CollectionConverters._
import scala.util.Try

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.types._

import carpool.metadata.catalog.{FileConventions, SourceFiles}
import carpool.metadata.common.UserError
import carpool.spark.hadoop.ReadErrors

/**
 * The columns that a load is to have, as far as they are known before its files are read.
 *
 * @param schema those of `--schema`, which the user has chosen
 * @param table those of the table that the rows are to join
 * @param conventions those that the table remembers of its files
 * @param earlierLoads the table's loads by releases that noted no conventions, the latest first
 */
private[load] final case class Wanted(
    schema: Option[StructType],
    table: Option[StructType],
    conventions: FileConventions,
    earlierLoads: Seq[SourceFiles],
    earlierOptions: EarlierOptions
) {
  def columns: Option[StructType] = schema.orElse(table)

  /** Whether the user has stated the types, and so has asked for `007` to be the number 7. */
  def isChosen: Boolean = schema.nonEmpty

  /** The same without the table's metadata, which says nothing about the files. */
  def types: Option[StructType] =
    columns.map(all => StructType(all.map(_.copy(metadata = Metadata.empty))))

  /** What messages call the owner of the columns. */
  def owner: String =
    if (isChosen) "--schema" else if (table.nonEmpty) "the table" else "the load"

  def without(folderColumns: StructType): Wanted = {
    def rest(all: StructType) =
      StructType(all.filter(column => Columns.named(folderColumns, column.name).isEmpty))
    copy(schema = schema.map(rest), table = table.map(rest))
  }

  /** Looks into a file of an earlier load in this format, if one is still there to be read. */
  def fromEarlierFile[T](format: String, conf: Configuration)(
      look: (SourceFiles, Path, Configuration) => T
  ): Option[T] = earlierLoads.iterator
    .filter(_.format == format)
    .flatMap(load => load.files.asScala.lastOption.map(load -> _))
    .flatMap { case (load, file) =>
      Try {
        val (path, unconfined) = (new Path(file.path), new Configuration(conf))
        // The cached file system opens nothing outside the source. No value of this file is loaded.
        unconfined.setBoolean("fs.file.impl.disable.cache", true)
        val isAsLoaded = path.getFileSystem(conf).getFileStatus(path).getLen == file.bytes
        Option.when(isAsLoaded)(look(load, path, unconfined))
      }.toOption.flatten
    }
    .nextOption()
}

/** A table's columns are named without regard to case. */
private[load] object Columns {
  def lower(name: String): String = name.toLowerCase(Locale.ROOT)

  def named(columns: Seq[StructField], name: String): Option[StructField] =
    columns.find(_.name.equalsIgnoreCase(name))

  def isNested(kind: DataType): Boolean = kind match {
    case _: StructType | _: ArrayType | _: MapType => true
    case _ => false
  }

  /** Changes `kind` wherever it and `other` have a place in common, and nest no further alike. */
  def zipLeaves(kind: DataType, other: DataType)(
      change: (DataType, DataType) => DataType
  ): DataType =
    (kind, other) match {
      case (own: StructType, their: StructType) =>
        StructType(own.map { field =>
          named(their, field.name).fold(field) { same =>
            field.copy(dataType = zipLeaves(field.dataType, same.dataType)(change))
          }
        })
      case (own: ArrayType, their: ArrayType) =>
        own.copy(elementType = zipLeaves(own.elementType, their.elementType)(change))
      case (own: MapType, their: MapType) =>
        own.copy(
          keyType = zipLeaves(own.keyType, their.keyType)(change),
          valueType = zipLeaves(own.valueType, their.valueType)(change)
        )
      case (_: VariantType | _: UserDefinedType[_], _) if isNested(other) => kind
      case _ => change(kind, other)
    }

  def requireDistinct(columns: DataType, path: String): Unit = columns match {
    case struct: StructType =>
      for (same <- struct.names.groupBy(lower).values.find(_.length > 1))
        throw new UserError(
          s"${ReadErrors.shown(path)} has both '${ReadErrors.brief(same(0))}' and " +
            s"'${ReadErrors.brief(same(1))}', which would be one column; rename one of them"
        )
      struct.foreach(field => requireDistinct(field.dataType, path))
    case array: ArrayType => requireDistinct(array.elementType, path)
    case map: MapType => requireDistinct(map.valueType, path)
    case _ =>
  }
}
