package carpool.exchange;

import carpool.link.Digest;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import java.io.IOException;
import java.nio.file.Path;

/** One input's rows for one partition, and where they lie in a file of the stage's folder. */
record Piece(int input, Digest root, String file, long offset, long length, Digest digest) {
  /** Stands for the digest of a piece without rows, which is never stored or sent. */
  static final Digest EMPTY = new Digest(0, 0);

  void write(WireWriter out) {
    out.varint(input).digest(root).string(file).varint(offset).varint(length).digest(digest);
  }

  static Piece read(WireReader in) {
    return new Piece(
        in.varint32(), in.digest(), in.string(), in.varint(), in.varint(), in.digest());
  }

  boolean isIntact(Path folder, OpenFiles files) {
    try {
      return length == 0 || files.digest(folder.resolve(file), offset, length).equals(digest);
    } catch (IOException e) {
      return false;
    }
  }
}
