package carpool.spark.output;

import carpool.spark.columnar.Spans;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * A run of a leaf column's values, {@code array[from]} up to {@code array[to]}. Integers stand for
 * themselves, floats and doubles are their bits, and binary values are {@link Spans} of the bytes.
 */
record Values(PrimitiveType type, long[] array, byte[] bytes, int from, int to) {
  int count() {
    return to - from;
  }

  PrimitiveTypeName typeName() {
    return type.getPrimitiveTypeName();
  }

  boolean areSpans() {
    return typeName() == PrimitiveTypeName.BINARY
        || typeName() == PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY;
  }

  Values slice(int sliceFrom, int sliceTo) {
    return new Values(type, array, bytes, sliceFrom, sliceTo);
  }
}
