package carpool.planner;

/** Why a night reads or writes its disks. journal/planner-disks.md checks the count. */
public enum DiskUse {
  /** Each mapper reads the whole of its chunks, whichever columns it needs. */
  SCAN,
  /** Each mapper writes its own copy of the map output. */
  MAP_OUTPUT,
  /** A sender reads the pieces that go into its frames. */
  SEND,
  /** A receiver reads the pieces that it cancels out of a coded frame. */
  CANCEL,
  /** A receiver writes what it has decoded. */
  INBOX,
  /** A receiver reads its inbox to check it, unless it checked each pass in its buffer. */
  VERIFY,
  /** A node reads a large share, and writes a file for each partition and column. */
  DIVIDE,
  /** Every job reads each of its shuffles: of a divided share, only its own columns. */
  REDUCE,
  /** A reducer also reads the other partitions of a share that is not divided, and drops them. */
  REST_OF_SHARE,
  /** Sorts and aggregates write the rows that do not fit in memory, and read them back. */
  SPILL,
  /**
   * Both copies of an output are written. A writer's daemon checks the file while it grows, and a
   * file with one writer is read again to be copied.
   */
  OUTPUT
}
