package carpool.spark.columnar;

import java.util.Arrays;
import java.util.Objects;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.SpecializedGettersReader;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.codegen.CodeGenerator;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.catalyst.util.MapData;
import org.apache.spark.sql.types.BinaryType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.UserDefinedType;
import org.apache.spark.sql.vectorized.ColumnVector;
import org.apache.spark.sql.vectorized.ColumnarBatch;
import org.apache.spark.unsafe.types.CalendarInterval;
import org.apache.spark.unsafe.types.GeographyVal;
import org.apache.spark.unsafe.types.GeometryVal;
import org.apache.spark.unsafe.types.UTF8String;
import org.apache.spark.unsafe.types.VariantVal;

/**
 * A read-only view of one row after another. Some of its fields are <em>copied</em> unchanged from
 * a row of a batch, and the others were <em>computed</em> into an unsafe row or a page. To any
 * reader it is an ordinary row, but a {@link PartitionedEncoder} takes the copied fields column by
 * column.
 */
public final class BatchRow extends InternalRow {
  /** In place of a column of the batch. */
  public static final int COMPUTED = -1;

  private static final long serialVersionUID = 1;

  private final StructType schema;
  private final int[] batchColumns;

  /** By field, its column of the current batch, or null if it is computed. */
  private final transient ColumnVector[] vectors;

  /** By field, its position in {@link #computed}. */
  private final int[] positions;

  private transient UnsafeProjection toUnsafe;
  private transient Runnable borrower;
  private boolean isDecoded;
  private int batchRows;
  private int row;
  private InternalRow computed;
  private int[] rowsOfPage;

  /**
   * @param batchColumns by field, the column of the batches that it copies, or {@link #COMPUTED}
   */
  public BatchRow(StructType schema, int[] batchColumns) {
    this.schema = schema;
    this.batchColumns = batchColumns;
    vectors = new ColumnVector[batchColumns.length];
    positions = new int[batchColumns.length];
    for (int field = 0, next = 0; field < positions.length; field++) {
      positions[field] = isCopied(field) ? -1 : next++;
    }
  }

  /** Whether a field of this type may be copied. Nested values are always computed. */
  public static boolean canCopy(DataType type) {
    return type instanceof StringType
        || type instanceof BinaryType
        || type instanceof DecimalType
        || (CodeGenerator.isPrimitiveType(type) && !(type instanceof UserDefinedType));
  }

  /** Must be called before anything changes the current batch, such as asking for the next. */
  public void releaseBatch() {
    if (borrower != null) {
      borrower.run();
      borrower = null;
    }
  }

  public void setBatch(ColumnarBatch batch) {
    batchRows = batch.numRows();
    Arrays.setAll(vectors, field -> isCopied(field) ? batch.column(batchColumns[field]) : null);
    isDecoded = true;
    for (ColumnVector vector : vectors) {
      isDecoded &= vector == null || vector instanceof DecodedColumn;
    }
  }

  /**
   * @param computed an unsafe row that begins with the computed fields, in their order. It may be
   *     null if there are none.
   */
  public void moveTo(int rowInBatch, InternalRow computed) {
    this.row = Objects.checkIndex(rowInBatch, batchRows);
    this.computed = computed;
  }

  /**
   * The same for computed fields that are in a page.
   *
   * @param rowsOfPage by row of that page, its row in the batch
   */
  public <R extends InternalRow & PagedRow> void moveInPage(int[] rowsOfPage, R computed) {
    this.rowsOfPage = rowsOfPage;
    moveTo(rowsOfPage[computed.index()], computed);
  }

  /**
   * Lets the caller read the batch until {@code release} is run. An earlier borrower's is run now.
   */
  void lendBatch(Runnable release) {
    releaseBatch();
    borrower = release;
  }

  boolean isCopied(int field) {
    return batchColumns[field] != COMPUTED;
  }

  /** Whether the batch came from a {@link BlockDecoder}. */
  public boolean isDecoded() {
    return isDecoded;
  }

  DecodedColumn decoded(int field) {
    return (DecodedColumn) vectors[field];
  }

  int batchRows() {
    return batchRows;
  }

  int rowInBatch() {
    return row;
  }

  /** Its row in the page of computed fields, or in the batch if it has no such page. */
  int position() {
    return computed instanceof PagedRow paged ? paged.index() : row;
  }

  int[] rowsOfPage() {
    return rowsOfPage;
  }

  InternalRow computed() {
    return computed;
  }

  @Override
  public int numFields() {
    return vectors.length;
  }

  @Override
  public InternalRow copy() {
    if (toUnsafe == null) {
      toUnsafe = UnsafeProjection.create(schema.toNullable());
    }
    return toUnsafe.apply(this).copy();
  }

  @Override
  public void setNullAt(int field) {
    update(field, null);
  }

  @Override
  public void update(int field, Object value) {
    throw new UnsupportedOperationException("the row is read-only");
  }

  @Override
  public Object get(int field, DataType type) {
    return SpecializedGettersReader.read(this, field, type, true, true);
  }

  @Override
  public boolean isNullAt(int field) {
    ColumnVector vector = vectors[field];
    return vector != null ? vector.isNullAt(row) : computed.isNullAt(positions[field]);
  }

  @Override
  public boolean getBoolean(int field) {
    ColumnVector vector = vectors[field];
    return vector != null ? vector.getBoolean(row) : computed.getBoolean(positions[field]);
  }

  @Override
  public byte getByte(int field) {
    ColumnVector vector = vectors[field];
    return vector != null ? vector.getByte(row) : computed.getByte(positions[field]);
  }

  @Override
  public short getShort(int field) {
    ColumnVector vector = vectors[field];
    return vector != null ? vector.getShort(row) : computed.getShort(positions[field]);
  }

  @Override
  public int getInt(int field) {
    ColumnVector vector = vectors[field];
    return vector != null ? vector.getInt(row) : computed.getInt(positions[field]);
  }

  @Override
  public long getLong(int field) {
    ColumnVector vector = vectors[field];
    return vector != null ? vector.getLong(row) : computed.getLong(positions[field]);
  }

  @Override
  public float getFloat(int field) {
    ColumnVector vector = vectors[field];
    return vector != null ? vector.getFloat(row) : computed.getFloat(positions[field]);
  }

  @Override
  public double getDouble(int field) {
    ColumnVector vector = vectors[field];
    return vector != null ? vector.getDouble(row) : computed.getDouble(positions[field]);
  }

  @Override
  public UTF8String getUTF8String(int field) {
    ColumnVector vector = vectors[field];
    return vector != null ? vector.getUTF8String(row) : computed.getUTF8String(positions[field]);
  }

  @Override
  public byte[] getBinary(int field) {
    ColumnVector vector = vectors[field];
    return vector != null ? vector.getBinary(row) : computed.getBinary(positions[field]);
  }

  @Override
  public Decimal getDecimal(int field, int precision, int scale) {
    ColumnVector vector = vectors[field];
    return vector != null
        ? vector.getDecimal(row, precision, scale)
        : computed.getDecimal(positions[field], precision, scale);
  }

  @Override
  public InternalRow getStruct(int field, int numFields) {
    return computed.getStruct(positions[field], numFields);
  }

  @Override
  public ArrayData getArray(int field) {
    return computed.getArray(positions[field]);
  }

  @Override
  public MapData getMap(int field) {
    return computed.getMap(positions[field]);
  }

  @Override
  public CalendarInterval getInterval(int field) {
    return computed.getInterval(positions[field]);
  }

  @Override
  public VariantVal getVariant(int field) {
    return computed.getVariant(positions[field]);
  }

  @Override
  public GeographyVal getGeography(int field) {
    return computed.getGeography(positions[field]);
  }

  @Override
  public GeometryVal getGeometry(int field) {
    return computed.getGeometry(positions[field]);
  }
}
