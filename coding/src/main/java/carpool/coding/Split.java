package carpool.coding;

import java.util.stream.IntStream;

/**
 * The fitted split: how a group serves all its members with the fewest bytes.
 *
 * <p>Picture a tape of L = max(Σd/(n-1), max d) bytes, cut into one stretch for each member. Member
 * k's unit is laid along the tape from its start, skipping k's own stretch. Each member sends its
 * stretch: the XOR of the other units' bytes that lie there. A stretch is at most L - d(k) long, so
 * the unit always fits in the rest.
 *
 * <p>Members are numbered by their position in the group.
 */
public final class Split {
  /** Member k's stretch is from {@code bounds[k]} to {@code bounds[k + 1]}. */
  private final long[] bounds;

  private final long[] unitBytes;

  private Split(long[] bounds, long[] unitBytes) {
    this.bounds = bounds;
    this.unitBytes = unitBytes;
  }

  /**
   * Fits a split to the size of the unit that each member is to receive.
   *
   * @throws IllegalArgumentException for fewer than two members, or sizes negative or absurd
   */
  public static Split fit(long[] unitBytes) {
    int members = unitBytes.length;
    if (members < 2) {
      throw new IllegalArgumentException("a group has at least two members");
    }
    long total = 0;
    long largest = 0;
    for (long bytes : unitBytes) {
      if (bytes < 0 || bytes > Long.MAX_VALUE / members / members) {
        throw new IllegalArgumentException("a unit of " + bytes + " bytes");
      }
      total += bytes;
      largest = Math.max(largest, bytes);
    }
    long length = Math.max(largest, ceilDiv(total, members - 1));

    long[] bounds = new long[members + 1];
    long roomOfLaterMembers = members * length - total;
    for (int k = 0; k < members; k++) {
      long room = length - unitBytes[k];
      roomOfLaterMembers -= room;
      long left = length - bounds[k];
      long evenPart = ceilDiv(left, members - k);
      bounds[k + 1] = bounds[k] + Math.min(room, Math.max(evenPart, left - roomOfLaterMembers));
    }
    return new Split(bounds, unitBytes.clone());
  }

  /** The tape's length: all that the group sends. */
  public long length() {
    return bounds[bounds.length - 1];
  }

  /** All that the group sends without multicast, when each receiver gets its own copy. */
  public long unicastLength() {
    return IntStream.range(0, unitBytes.length)
        .mapToLong(sender -> (end(sender) - start(sender)) * receivers(sender).count())
        .sum();
  }

  /** The members whose units reach into the stretch that {@code sender} sends. */
  public IntStream receivers(int sender) {
    return IntStream.range(0, unitBytes.length)
        .filter(member -> member != sender && start(sender) < end(sender))
        .filter(member -> unitOffset(member, start(sender)) < unitBytes[member]);
  }

  /** Where the stretch that {@code member} sends begins. */
  public long start(int member) {
    return bounds[member];
  }

  /** Where that stretch ends, exclusive. It may be empty. */
  public long end(int member) {
    return bounds[member + 1];
  }

  /**
   * Where a byte of the tape falls in {@code receiver}'s unit. At or beyond the unit's size it is
   * padding. Within one member's stretch, consecutive bytes of the tape are consecutive in the
   * unit.
   *
   * @param tapeOffset not in the receiver's own stretch
   */
  public long unitOffset(int receiver, long tapeOffset) {
    if (tapeOffset < start(receiver)) {
      return tapeOffset;
    }
    if (tapeOffset < end(receiver)) {
      throw new IllegalArgumentException("member " + receiver + " sends byte " + tapeOffset);
    }
    return tapeOffset - (end(receiver) - start(receiver));
  }

  private static long ceilDiv(long dividend, long divisor) {
    return (dividend + divisor - 1) / divisor;
  }
}
