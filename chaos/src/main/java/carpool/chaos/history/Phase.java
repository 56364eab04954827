package carpool.chaos.history;

/** What a pool is doing. With several clients, it is often in several phases at once. */
public enum Phase {
  LOAD,
  MAP,
  SHUFFLE,
  REDUCE,
  /** Output files are being synced and copied, which their manifest follows. */
  COMMIT
}
