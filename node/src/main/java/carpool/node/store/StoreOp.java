package carpool.node.store;

import carpool.link.MalformedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;

/**
 * The store's requests: the service byte, an ordinal from this list, then the fields before the
 * arrow. Any of them may be repeated without harm.
 */
public enum StoreOp {
  /** digest, offset, length → those bytes, which the reader must verify. */
  READ,
  /** digest → whether the node has an intact copy, having read it through. */
  VERIFY,
  /** scratch name, digest, bytes → nothing. */
  KEEP,
  /** digest, bytes, holders → the wire bytes that fetching took. */
  COPY,
  /**
   * {@link Offer}s → a {@link Reply} to each. The node makes room for the blobs that are new to it,
   * and verifies and syncs those whose frames have all arrived.
   */
  OFFER,
  /** upload, first frame, the bytes of consecutive frames → nothing. */
  FILL,
  /** nothing → the fields of {@link StoreStats}. */
  STATS,
  /** scratch name → nothing. */
  HASH_SO_FAR,
  /** digests → the positions of those that the node lacks or knows to be damaged. It reads none. */
  LACKING,
  /** the path of a program's staging folder → whether the node sees it. */
  SEES_FOLDER,
  /** nothing → the paths of the data folders that the node uses. */
  DATA_FOLDERS,
  /** the name of a list, a {@link Receipt} → nothing. */
  ADD_RECEIPT,
  /** the name of a list, a position in it → {@link Receipt}s, the next position or 0. */
  RECEIPTS;

  /** The first byte of the store's requests and frames. */
  public static final int SERVICE = 1;

  /** How much of a blob one call carries: large enough to be cheap, small enough to interleave. */
  public static final int WINDOW_BYTES = 512 << 10;

  private static final StoreOp[] ALL = values();

  public WireWriter request() {
    return new WireWriter().u8(SERVICE).u8(ordinal());
  }

  static StoreOp read(WireReader request) {
    int service = request.u8();
    int ordinal = request.u8();
    if (service != SERVICE || ordinal >= ALL.length) {
      throw new MalformedException("not a request for the store");
    }
    return ALL[ordinal];
  }
}
