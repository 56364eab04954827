package carpool.shuffle.worker.storage;

import carpool.link.Digest;
import java.util.AbstractList;
import java.util.Collection;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * Pieces of one output in one file, as one array. A daemon has millions for a large stage, and as
 * objects they would make each full collection long enough to cost it its membership. Immutable.
 */
public final class Pieces extends AbstractList<Piece> implements RandomAccess {
  /** The offset, the length and the digest's two halves. */
  private static final int FIELDS = 4;

  private final int input;
  private final Digest checksum;
  private final String file;
  private final long[] fields;

  /** The pieces must all be of this input and checksum, and lie in this file. */
  Pieces(int input, Digest checksum, String file, Collection<Piece> pieces) {
    this.input = input;
    this.checksum = checksum;
    this.file = file;
    this.fields = new long[FIELDS * pieces.size()];
    int at = 0;
    for (Piece piece : pieces) {
      fields[at++] = piece.offset();
      fields[at++] = piece.length();
      fields[at++] = piece.digest().high();
      fields[at++] = piece.digest().low();
    }
  }

  @Override
  public Piece get(int index) {
    int at = FIELDS * Objects.checkIndex(index, size());
    Digest digest = new Digest(fields[at + 2], fields[at + 3]);
    return new Piece(input, checksum, file, fields[at], fields[at + 1], digest);
  }

  /** The length of a piece, without making an object of it. */
  long length(int index) {
    return fields[FIELDS * index + 1];
  }

  @Override
  public int size() {
    return fields.length / FIELDS;
  }
}
