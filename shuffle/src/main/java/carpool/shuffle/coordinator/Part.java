package carpool.shuffle.coordinator;

import carpool.link.Digest;
import java.io.Serializable;

/** An output file, synced on the node that reports it. A part of no bytes is no file. */
public record Part(Digest digest, long bytes, long rows) implements Serializable {
  public static final Part NONE = new Part(new Digest(0, 0), 0, 0);
}
