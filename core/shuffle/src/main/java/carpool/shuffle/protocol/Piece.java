package carpool.shuffle.protocol;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import carpool.shuffle.worker.OpenFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** One input's rows for one partition, and where they lie in a file of the stage's folder. */
public record Piece(int input, Digest root, String file, long offset, long length, Digest digest) {
  /** Stands for the digest of a piece without rows, which is never stored or sent. */
  public static final Digest EMPTY = new Digest(0, 0);

  private static final Pattern FILE_NAME = Pattern.compile("[a-z0-9-]{1,64}");

  public void write(WireWriter out) {
    out.varint(input).digest(root).string(file).varint(offset).varint(length).digest(digest);
  }

  public static Piece read(WireReader in) {
    Piece piece =
        new Piece(in.varint32(), in.digest(), in.string(), in.varint(), in.varint(), in.digest());
    if (!FILE_NAME.matcher(piece.file).matches() || piece.length > Long.MAX_VALUE - piece.offset) {
      throw new MalformedException("a piece lies outside its stage's files");
    }
    return piece;
  }

  public Piece withRoot(Digest other) {
    return new Piece(input, other, file, offset, length, digest);
  }

  public boolean isIntact(Path folder, OpenFiles files) {
    try {
      return length == 0 || files.digest(folder.resolve(file), offset, length).equals(digest);
    } catch (IOException e) {
      return false;
    }
  }
}
