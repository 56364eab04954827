package carpool.node.store;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;

/** A blob that a client has for a node, and how it is cut into frames. */
public record Offer(Digest digest, long bytes, int frameBytes) {
  /** Bounds the bitmap that a node keeps for an upload, at 64 KiB. */
  private static final int MAX_FRAMES = 1 << 19;

  /**
   * @throws MalformedException if it has no frames, or too many
   */
  static Offer read(WireReader in) {
    Offer offer = new Offer(in.digest(), in.varint(), in.varint32());
    if (offer.bytes == 0 || offer.frameBytes == 0 || offer.bytes / offer.frameBytes >= MAX_FRAMES) {
      throw new MalformedException("an upload has from 1 to " + MAX_FRAMES + " frames");
    }
    return offer;
  }

  public static void write(WireWriter out, Offer offer) {
    out.digest(offer.digest).varint(offer.bytes).varint(offer.frameBytes);
  }

  /** What its frames are known by. Clients that offer the same frames fill the same upload. */
  public long upload() {
    return digest.low() + frameBytes;
  }

  public int frameCount() {
    return (int) ((bytes + frameBytes - 1) / frameBytes);
  }
}
