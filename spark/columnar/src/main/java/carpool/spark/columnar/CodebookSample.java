package carpool.spark.columnar;

import carpool.spark.columnar.codebook.Codebook;
import carpool.spark.columnar.codebook.CodebookTrainer;
import carpool.spark.columnar.codebook.ColumnValues;
import carpool.spark.columnar.codebook.ColumnValues.Kind;
import carpool.spark.columnar.codebook.SectionCodec;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.vectorized.ColumnarBatch;

/**
 * Ordinary blocks from some of a stage's inputs, from which its codebook is trained. They are taken
 * apart into sections just as the stage's real blocks will be.
 */
public final class CodebookSample {
  /** About so many bytes of blocks are taken from each input. */
  public static final int BYTES_PER_INPUT = 256 << 10;

  /** A codebook takes more processor time, so it must save this part of the sample's bytes. */
  private static final double MIN_SAVING = 0.1;

  /** Bounds the trainer's memory and time where rows compress very well. */
  private static final long MAX_DECODED_BYTES_PER_INPUT = 4 << 20;

  /** A block's header, and a section's length and number of rows. */
  private static final int BLOCK_BYTES = 11;

  private static final int SECTION_BYTES = 3;

  private final StructType schema;
  private final List<Kind> kinds;
  private final List<List<ColumnValues[]>> inputs = new ArrayList<>();
  private long ordinaryBytes;
  private int blocks;

  private CodebookSample(StructType schema) {
    this.schema = schema;
    kinds = kindsOf(Shape.ofFields(schema));
  }

  /** Whether a codebook can hold all the fields. It holds no nested types and no wide decimals. */
  public static boolean suits(StructType schema) {
    return !kindsOf(Shape.ofFields(schema)).isEmpty();
  }

  /** Some of one input's blocks, taken evenly from all over them. */
  public static List<byte[]> thin(List<byte[]> blocks) {
    double part = (double) BYTES_PER_INPUT / blocks.stream().mapToLong(block -> block.length).sum();
    List<byte[]> taken = new ArrayList<>();
    double credit = 0.5;
    for (byte[] block : blocks) {
      credit += part;
      if (credit >= 1 && block.length <= 2 * BYTES_PER_INPUT) {
        taken.add(block);
        credit--;
      }
    }
    return taken;
  }

  /**
   * Returns no codebook if the sample is too small, or if the codebook would save too little of it.
   *
   * @param blocksByInput what {@link #thin} gave for each sampled input
   */
  public static Optional<Codebook> train(StructType schema, List<List<byte[]>> blocksByInput) {
    CodebookSample sample = new CodebookSample(schema);
    blocksByInput.forEach(sample::addInput);
    if (sample.inputs.size() < CodebookTrainer.MIN_INPUTS) {
      return Optional.empty();
    }
    return Optional.of(CodebookTrainer.train(sample.kinds, sample.inputs, sample.ordinaryBytes))
        .filter(codebook -> sample.bytesWith(codebook) < (1 - MIN_SAVING) * sample.ordinaryBytes);
  }

  /** Empty if a codebook cannot hold them all. */
  static List<Kind> kindsOf(List<Shape> shapes) {
    List<Kind> kinds = new ArrayList<>();
    for (Shape shape : shapes) {
      switch (shape.kind()) {
        case INTEGER -> kinds.add(Kind.INTEGER);
        case DOUBLE -> kinds.add(Kind.DOUBLE);
        case STRING -> kinds.add(Kind.STRING);
        default -> {
          return List.of();
        }
      }
    }
    return kinds;
  }

  /** The codebook's own bytes count, or one that has learned the sample by heart would win. */
  private long bytesWith(Codebook codebook) {
    SectionCodec codec = new SectionCodec(codebook);
    long sections =
        inputs.stream()
            .flatMap(List::stream)
            .mapToLong(each -> SECTION_BYTES + codec.write(each))
            .sum();
    return codebook.bytes() + (long) blocks * BLOCK_BYTES + sections;
  }

  private void addInput(List<byte[]> ordinaryBlocks) {
    List<ColumnValues[]> sections = new ArrayList<>();
    long decodedBytes = 0;
    try (var decoder = new BlockDecoder(schema, IntStream.range(0, schema.size()).toArray())) {
      for (byte[] block : ordinaryBlocks) {
        boolean isShared = block[0] != BlockFormat.VERSION;
        int slot = isShared ? BlockDecoder.ALL_SLOTS : BlockDecoder.NO_SLOT;
        ColumnarBatch batch = decoder.batches(new ByteArrayInputStream(block), slot).next();
        decodedBytes += decodedBytes(batch);
        if (decodedBytes > MAX_DECODED_BYTES_PER_INPUT) {
          break;
        }
        int[] slots = new int[batch.numRows()];
        Arrays.setAll(slots, row -> isShared ? decoder.slotOfRow(row) : 0);
        for (int each : IntStream.of(slots).distinct().toArray()) {
          int[] rows = IntStream.range(0, slots.length).filter(row -> slots[row] == each).toArray();
          sections.add(copy(kinds, batch, rows));
        }
        ordinaryBytes += block.length;
        blocks++;
      }
    }
    if (!sections.isEmpty()) {
      inputs.add(sections);
    }
  }

  private long decodedBytes(ColumnarBatch batch) {
    long bytes = (long) Long.BYTES * batch.numRows() * kinds.size();
    for (int field = 0; field < kinds.size(); field++) {
      for (int row = 0; kinds.get(field) == Kind.STRING && row < batch.numRows(); row++) {
        bytes += Spans.length(batch.column(field).getLong(row));
      }
    }
    return bytes;
  }

  static ColumnValues[] copy(List<Kind> kinds, ColumnarBatch batch, int[] rows) {
    ColumnValues[] columns = new ColumnValues[kinds.size()];
    for (int field = 0; field < columns.length; field++) {
      ColumnValues column = columns[field] = new ColumnValues();
      column.reset(rows.length);
      for (int i = 0; i < rows.length; i++) {
        if (batch.column(field).isNullAt(rows[i])) {
          column.nulls()[i] = 1;
        } else if (kinds.get(field) == Kind.STRING) {
          column.setString(i, batch.column(field).getBinary(rows[i]));
        } else {
          column.values()[i] = batch.column(field).getLong(rows[i]);
        }
      }
    }
    return columns;
  }
}
