package carpool.shuffle.worker;

import carpool.link.Digest;
import carpool.shuffle.protocol.Piece;
import java.util.AbstractList;
import java.util.Collection;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * Pieces of one output in one file, as one array. A daemon has millions for a large stage, and as
 * objects they would make each full collection long enough to cost it its membership. Immutable.
 */
final class Pieces extends AbstractList<Piece> implements RandomAccess {
  /** The offset, the length and the digest's two halves. */
  private static final int FIELDS = 4;

  private final int input;
  private final Digest root;
  private final String file;
  private final long[] fields;

  /** The pieces must all be of this input and root, and lie in this file. */
  Pieces(int input, Digest root, String file, Collection<Piece> pieces) {
    this.input = input;
    this.root = root;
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
    return new Piece(input, root, file, fields[at], fields[at + 1], digest);
  }

  @Override
  public int size() {
    return fields.length / FIELDS;
  }
}
