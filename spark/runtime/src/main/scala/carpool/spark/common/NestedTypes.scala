package carpool.spark.common

import org.apache.spark.sql.types.{ArrayType, DataType, MapType, StructType}

object NestedTypes {

  /** The type itself, and every type that is nested in it. */
  def typesIn(whole: DataType): Seq[DataType] = whole +: (whole match {
    case array: ArrayType => typesIn(array.elementType)
    case map: MapType => typesIn(map.keyType) ++ typesIn(map.valueType)
    case struct: StructType => struct.flatMap(field => typesIn(field.dataType))
    case _ => Nil
  })
}
