package carpool.cli.chaos;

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
  FLIPPED_BITS;

  /** False for what is over at once, and for a client, whose own commands would have to wait. */
  boolean canLast(Role role) {
    return switch (this) {
      case KILL -> role.isNode() || role.isPod() || role == Role.DAEMON;
      case WIPED_DISK, OLD_DISK, FLIPPED_BITS -> false;
      default -> role != Role.CLIENT;
    };
  }

  boolean canStrike(Role role) {
    if (role.isPod()) {
      return this == KILL || this == PAUSE || this == PARTITION || this == ONE_WAY;
    }
    return switch (this) {
      case KILL, PAUSE, SLOW -> true;
      case PARTITION, ONE_WAY, LOSS -> role.isNode() || role == Role.CLIENT;
      case FULL_DISK, WIPED_DISK, OLD_DISK, FLIPPED_BITS -> role.isNode();
    };
  }
}
