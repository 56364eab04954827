package carpool.spark.columnar;

import carpool.spark.columnar.codebook.Codebook;
import carpool.spark.columnar.codebook.ColumnValues;
import carpool.spark.columnar.codebook.SectionCodec;
import java.io.IOException;
import java.util.stream.Stream;

/** Reads the sections of blocks that were written with a codebook, one by one. Not thread-safe. */
final class CodebookBlockReader {
  private final DecodedColumn[] fields;

  /** A section is one stream, so all the columns up to the last wanted one are decoded. */
  private final ColumnValues[] columns;

  private SectionCodec codec;

  /** The slots whose sections have not been reached yet. */
  private int slotsLeft;

  CodebookBlockReader(DecodedColumn[] fields, int decodedColumns) {
    this.fields = fields;
    columns = Stream.generate(ColumnValues::new).limit(decodedColumns).toArray(ColumnValues[]::new);
  }

  void reset() {
    slotsLeft = 0;
  }

  /** Reads the rest of a block's header, after its version. */
  void begin(BlockStream stream) throws IOException {
    long id = stream.word();
    if (codec == null || codec.codebook().id() != id) {
      Codebook codebook = Codebook.withId(id);
      boolean fits =
          codebook
              .kinds()
              .equals(CodebookSample.kindsOf(Stream.of(fields).map(DecodedColumn::shape).toList()));
      Input.require(fits, "a codebook for other columns");
      codec = new SectionCodec(codebook);
    }
    slotsLeft = stream.varint();
    Input.require(slotsLeft > 0 && slotsLeft >>> Shares.MAX_PARTITIONS == 0, "impossible slots");
  }

  /**
   * Skips to the block's next section that is wanted, and returns its slot as a bit. At the block's
   * end it returns 0.
   *
   * @param slot as for {@link BlockDecoder#batches}
   */
  int findSection(BlockStream stream, int slot) throws IOException {
    while (slotsLeft != 0) {
      int next = Integer.lowestOneBit(slotsLeft);
      slotsLeft -= next;
      Input.require(slot != BlockDecoder.NO_SLOT || next == 1, "a slot where none can be");
      if (slot < 0 || next == 1 << slot) {
        return next;
      }
      stream.skipSection();
    }
    return 0;
  }

  /** Decodes the section that was found into the fields, and returns its number of rows. */
  int read(Input section) {
    long rows = section.varint();
    Input.require(rows >= 1 && rows <= BlockFormat.MAX_ROWS, "an impossible number of rows");
    int length = section.remaining();
    codec.read(section.bytes(), section.take(length), length, (int) rows, columns);
    for (int i = 0; i < columns.length; i++) {
      fields[i].show(columns[i]);
    }
    return (int) rows;
  }
}
