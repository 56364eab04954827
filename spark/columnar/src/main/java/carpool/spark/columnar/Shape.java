package carpool.spark.columnar;

import java.util.Arrays;
import java.util.List;
import org.apache.spark.sql.catalyst.expressions.codegen.CodeGenerator;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.BinaryType;
import org.apache.spark.sql.types.CalendarIntervalType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.DoubleType;
import org.apache.spark.sql.types.GeographyType;
import org.apache.spark.sql.types.GeometryType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.NullType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.UserDefinedType;
import org.apache.spark.sql.types.VariantType;

/**
 * How a Spark SQL type is stored. Nested types are taken apart into columns of their own, so that
 * the padding inside Spark's rows never reaches a block. Nullability plays no part.
 *
 * @param slotBytes the size of a value, or of its span, in an unsafe array
 */
record Shape(DataType type, Kind kind, int slotBytes, List<Shape> children) {
  enum Kind {
    NULL,
    INTEGER,
    DOUBLE,
    STRING,
    WIDE_DECIMAL,
    ARRAY,
    MAP,
    STRUCT,
    INTERVAL,
    VARIANT
  }

  static List<Shape> ofFields(StructType struct) {
    return Arrays.stream(struct.fields()).map(field -> of(field.dataType())).toList();
  }

  static Shape of(DataType type) {
    if (type instanceof UserDefinedType<?> userType) {
      return of(userType.sqlType());
    } else if (type instanceof DoubleType) {
      return of(type, Kind.DOUBLE);
    } else if (type instanceof DecimalType decimal) {
      boolean wide = decimal.precision() > Decimal.MAX_LONG_DIGITS();
      return of(type, wide ? Kind.WIDE_DECIMAL : Kind.INTEGER);
    } else if (type instanceof StringType
        || type instanceof BinaryType
        || type instanceof GeometryType
        || type instanceof GeographyType) {
      return of(type, Kind.STRING);
    } else if (type instanceof NullType) {
      return of(type, Kind.NULL);
    } else if (type instanceof ArrayType array) {
      return of(type, Kind.ARRAY, array.elementType());
    } else if (type instanceof MapType map) {
      return of(type, Kind.MAP, map.keyType(), map.valueType());
    } else if (type instanceof StructType struct) {
      return new Shape(type, Kind.STRUCT, Long.BYTES, ofFields(struct));
    } else if (type instanceof CalendarIntervalType) {
      return of(
          type, Kind.INTERVAL, DataTypes.IntegerType, DataTypes.IntegerType, DataTypes.LongType);
    } else if (type instanceof VariantType) {
      return of(type, Kind.VARIANT, DataTypes.BinaryType, DataTypes.BinaryType);
    } else if (CodeGenerator.isPrimitiveType(type)) {
      // Booleans, floats (by their bits), dates, times and intervals, as well as integers.
      return new Shape(type, Kind.INTEGER, type.defaultSize(), List.of());
    }
    throw new IllegalArgumentException("values of type " + type.sql() + " cannot be stored");
  }

  private static Shape of(DataType type, Kind kind, DataType... children) {
    return new Shape(type, kind, Long.BYTES, Arrays.stream(children).map(Shape::of).toList());
  }

  /** Whether an unsafe row holds a span in this type's slot, and the value further on. */
  boolean isSpan() {
    return kind != Kind.NULL && kind != Kind.INTEGER && kind != Kind.DOUBLE;
  }

  /** How much of a word lies past a value of this type. */
  int unusedBits() {
    return Long.SIZE - slotBytes * Byte.SIZE;
  }

  /**
   * A span in a slot counts from its row or array: this picks that one's offset out of its span.
   */
  long offsetMask() {
    return isSpan() ? Spans.span(-1, 0) : 0;
  }
}
