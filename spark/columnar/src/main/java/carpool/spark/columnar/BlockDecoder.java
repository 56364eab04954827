package carpool.spark.columnar;

import carpool.link.MalformedException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.stream.IntStream;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.vectorized.ColumnVector;
import org.apache.spark.sql.vectorized.ColumnarBatch;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Reads what a {@link PartitionedEncoder} wrote, one batch for each block that has rows of the
 * partition that is read. Not thread-safe.
 *
 * <p>Bytes that are not blocks of this schema give either wrong values (digests are the guard
 * against that) or a {@link MalformedException}, and no buffer much over a thousand times their
 * size. A stream that fails gives an {@link UncheckedIOException}.
 */
public final class BlockDecoder implements AutoCloseable {
  /** In place of a slot, for blocks that are not those of a share of several partitions. */
  public static final int NO_SLOT = -1;

  /** In place of a slot, for all the rows of a share. */
  public static final int ALL_SLOTS = -2;

  private final Codecs codecs = new Codecs();
  private final BlockStream stream = new BlockStream();
  private final DecodedColumn[] fields;
  private final boolean[] wanted;
  private final ColumnarBatch batch;
  private final CodebookBlockReader codebookBlocks;
  private long[] ranks = new long[0];
  private int[] ownRows = new int[0];
  private int[] slotsByRank = new int[0];

  /**
   * @param schema what the blocks were written with
   * @param columns the fields that are wanted, in the order of the batches' columns; may be empty
   */
  public BlockDecoder(StructType schema, int[] columns) {
    fields =
        Shape.ofFields(schema).stream()
            .map(shape -> new DecodedColumn(shape, codecs))
            .toArray(DecodedColumn[]::new);
    wanted = new boolean[fields.length];
    ColumnVector[] vectors = new ColumnVector[columns.length];
    for (int i = 0; i < columns.length; i++) {
      wanted[columns[i]] = true;
      vectors[i] = fields[columns[i]];
    }
    batch = new ColumnarBatch(vectors);
    codebookBlocks = new CodebookBlockReader(fields, IntStream.of(columns).max().orElse(-1) + 1);
  }

  /**
   * The batches up to the stream's end. Each lasts until the next is taken, and the iterator until
   * this is called again. The stream needs no buffer of its own, and the caller closes it.
   */
  public scala.collection.Iterator<ColumnarBatch> batches(InputStream in) {
    return batches(in, NO_SLOT);
  }

  /** The same for the blocks of a share, of which only the rows in this slot are wanted. */
  public scala.collection.Iterator<ColumnarBatch> batches(InputStream in, int slot) {
    stream.reset(in);
    codebookBlocks.reset();
    return CollectionConverters.asScala(new Batches(slot));
  }

  /** Of a row of the last batch, if it was read with {@link #ALL_SLOTS}. */
  public int slotOfRow(int row) {
    long rank = slotsByRank.length == 1 ? 0 : ranks[row];
    Input.require(rank >= 0 && rank < slotsByRank.length, "a row in no slot");
    return slotsByRank[(int) rank];
  }

  /** Frees native memory. */
  @Override
  public void close() {
    codecs.close();
  }

  /**
   * Of an ordinary block, or of one section of a block with a codebook, which counts its own rows.
   */
  private record Header(int rows, int presentSlots, boolean hasCodebook) {}

  /** Skips the blocks that have no row in the slot. Returns null at the end of the stream. */
  private Header findBlock(int slot) throws IOException {
    while (true) {
      int sectionSlot = codebookBlocks.findSection(stream, slot);
      if (sectionSlot != 0) {
        return new Header(0, sectionSlot, true);
      }
      if (!stream.hasMore()) {
        return null;
      }
      int version = stream.u8();
      if (version == BlockFormat.CODEBOOK_VERSION) {
        codebookBlocks.begin(stream);
        continue;
      }
      int expected = slot == NO_SLOT ? BlockFormat.VERSION : BlockFormat.SHARED_VERSION;
      if (version != expected) {
        throw new MalformedException(
            "a block is in format " + version + ", but this release reads " + expected);
      }
      int rows = stream.varint();
      Input.require(rows >= 1 && rows <= BlockFormat.MAX_ROWS, "an impossible number of rows");
      if (slot == NO_SLOT) {
        return new Header(rows, 1, false);
      }
      int present = stream.varint();
      Input.require(present > 0 && present >>> Shares.MAX_PARTITIONS == 0, "impossible slots");
      if (slot == ALL_SLOTS || (present >>> slot & 1) == 1) {
        return new Header(rows, present, false);
      }
      for (int i = BlockFormat.sectionsOfSharedBlock(fields.length, rows, present); i > 0; i--) {
        stream.skipSection();
      }
    }
  }

  private void readBlock(Header header, int slot) throws IOException {
    if (slot == ALL_SLOTS) {
      slotsByRank = BitSet.valueOf(new long[] {header.presentSlots}).stream().toArray();
    }
    if (header.hasCodebook) {
      batch.setNumRows(codebookBlocks.read(stream.section()));
      return;
    }
    int rows = header.rows;
    int own = rows;
    if (Integer.bitCount(header.presentSlots) > 1) {
      ranks = Buffers.atLeast(ranks, rows);
      codecs.integers.read(stream.section(), ranks, rows);
      own = slot == ALL_SLOTS ? rows : findOwnRows(header, slot);
    }
    if (rows <= BlockFormat.SMALL_ROWS && fields.length > 0) {
      Input section = stream.section();
      for (DecodedColumn field : fields) {
        field.read(section, rows);
      }
    } else {
      for (int i = 0; i < fields.length; i++) {
        if (wanted[i]) {
          fields[i].read(stream.section(), rows);
        } else {
          stream.skipSection();
        }
      }
    }
    for (int i = 0; own < rows && i < fields.length; i++) {
      if (wanted[i]) {
        fields[i].keep(ownRows, own);
      }
    }
    batch.setNumRows(own);
  }

  /** Fills {@link #ownRows}, and returns their number. */
  private int findOwnRows(Header header, int slot) {
    ownRows = Buffers.atLeast(ownRows, header.rows);
    int rank = BlockFormat.rankOfSlot(header.presentSlots, slot);
    int count = 0;
    for (int row = 0; row < header.rows; row++) {
      // Written for every row and then overwritten, since a branch here would be unpredictable.
      ownRows[count] = row;
      count += ranks[row] == rank ? 1 : 0;
    }
    Input.require(count > 0, "a slot without rows");
    return count;
  }

  private final class Batches implements Iterator<ColumnarBatch> {
    private final int slot;
    private Header found;

    Batches(int slot) {
      this.slot = slot;
    }

    @Override
    public boolean hasNext() {
      try {
        if (found == null) {
          found = findBlock(slot);
        }
        return found != null;
      } catch (IOException e) {
        throw unchecked(e);
      }
    }

    @Override
    public ColumnarBatch next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      Header header = found;
      found = null;
      try {
        readBlock(header, slot);
        return batch;
      } catch (IOException e) {
        throw unchecked(e);
      }
    }
  }

  private static RuntimeException unchecked(IOException failure) {
    return failure instanceof EOFException
        ? new MalformedException("damaged block: it ends early")
        : new UncheckedIOException(failure);
  }
}
