package carpool.spark.columnar;

import carpool.link.MalformedException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.NoSuchElementException;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.vectorized.ColumnVector;
import org.apache.spark.sql.vectorized.ColumnarBatch;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Reads what a {@link PartitionedEncoder} wrote, one batch for each block. Not thread-safe.
 *
 * <p>Bytes that are not blocks of this schema give either wrong values (digests are the guard
 * against that) or a {@link MalformedException}, and no buffer much over a thousand times their
 * size. A stream that fails gives an {@link UncheckedIOException}.
 */
public final class BlockDecoder implements AutoCloseable {
  private final Codecs codecs = new Codecs();
  private final BlockStream stream = new BlockStream();
  private final DecodedColumn[] fields;
  private final boolean[] wanted;
  private final ColumnarBatch batch;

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
  }

  /**
   * The batches up to the stream's end. Each lasts until the next is taken, and the iterator until
   * this is called again. The stream needs no buffer of its own, and the caller closes it.
   */
  public scala.collection.Iterator<ColumnarBatch> batches(InputStream in) {
    stream.reset(in);
    return CollectionConverters.asScala(new Batches());
  }

  /** Frees native memory. */
  @Override
  public void close() {
    codecs.close();
  }

  private void readBlock() throws IOException {
    int version = stream.u8();
    if (version != BlockFormat.VERSION) {
      throw new MalformedException(
          "a block is in format " + version + ", but this release reads " + BlockFormat.VERSION);
    }
    int rows = stream.varint();
    Input.require(rows >= 1 && rows <= BlockFormat.MAX_ROWS, "an impossible number of rows");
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
    batch.setNumRows(rows);
  }

  private final class Batches implements Iterator<ColumnarBatch> {
    @Override
    public boolean hasNext() {
      try {
        return stream.hasMore();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public ColumnarBatch next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      try {
        readBlock();
        return batch;
      } catch (EOFException e) {
        throw new MalformedException("damaged block: it ends early");
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
