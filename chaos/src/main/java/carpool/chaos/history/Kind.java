package carpool.chaos.history;

import java.util.EnumSet;
import java.util.Set;

/** What can go wrong. */
public enum Kind {
  KILL,
  PAUSE,
  /** Stopped for nine tenths of the time. */
  SLOW,
  PARTITION,
  /** It hears but is not heard, or the reverse. */
  ONE_WAY,
  /** 5% of packets, each way. */
  LOSS,
  FULL_DISK,
  WIPED_DISK,
  OLD_DISK,
  FLIPPED_BITS,
  /** It cannot reach some nodes, though they and it can reach the rest. See {@link PartialCut}. */
  PARTIAL_PARTITION,
  /** Packets of over 1,200 bytes are lost each way, as behind a switch with too small an MTU. */
  LARGE_PACKET_LOSS,
  /** Its port carries 2 Mbit/s each way. */
  THROTTLE,
  /** Its wall clock is set forwards or back, by a minute to a month, and later set right again. */
  CLOCK_JUMP,
  /** Bits flip in ZooKeeper's logs and snapshots, which the keeper then starts from. */
  ROTTEN_KEEPER,
  /** ZooKeeper's folder is deleted under its running daemon. */
  WIPED_KEEPER,
  /** No file can be made, changed or deleted there, except through what is open already. */
  READ_ONLY_DISK,
  /** A worker's and a keeper's disks are wiped, one after the other, during a {@link LongLoad}. */
  DISKS_LOST_IN_LOAD,
  /** The second of a node's two disks is unmounted. */
  FAILED_DISK;

  /** Those that can strike a pool whose nodes have one disk each. */
  public static Set<Kind> withOneDisk() {
    return EnumSet.complementOf(EnumSet.of(FAILED_DISK));
  }

  /** False for what is over at once, and for a client, whose own commands would have to wait. */
  boolean canLast(Role role) {
    return switch (this) {
      case KILL -> role.isNode() || role.isSeveralNodes() || role == Role.DAEMON;
      case WIPED_DISK, OLD_DISK, FLIPPED_BITS, ROTTEN_KEEPER, WIPED_KEEPER, DISKS_LOST_IN_LOAD ->
          false;
      default -> role != Role.CLIENT;
    };
  }

  public boolean canStrike(Role role) {
    if (role.isSeveralNodes()) {
      // Only a rack may lose its disks: both copies of an output can be in one pod or pair.
      return this == KILL
          || this == PAUSE
          || this == PARTITION
          || this == ONE_WAY
          || this == WIPED_DISK && role == Role.RACK;
    }
    return switch (this) {
      case KILL, PAUSE, SLOW -> true;
      case PARTITION, ONE_WAY, LOSS, PARTIAL_PARTITION, LARGE_PACKET_LOSS, THROTTLE, CLOCK_JUMP ->
          role.isNode() || role == Role.CLIENT;
      case FULL_DISK, WIPED_DISK, OLD_DISK, FLIPPED_BITS, READ_ONLY_DISK, FAILED_DISK ->
          role.isNode();
      case DISKS_LOST_IN_LOAD -> role == Role.WORKER || role == Role.KEEPER;
      case ROTTEN_KEEPER, WIPED_KEEPER -> role == Role.KEEPER || role == Role.KEEPER_LEADER;
    };
  }
}
