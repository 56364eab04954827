package carpool.metadata.zookeeper;

import carpool.link.MalformedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import java.util.List;

/**
 * What one ZooKeeper server tells another over their {@link StatusPort}s.
 *
 * @param position how far its log goes, with the writes that are not yet synced
 * @param seen the last that it has heard of the other servers' disks
 */
record ServerStatus(Position position, State state, DiskVersion disk, List<DiskVersion> seen) {
  enum State {
    /** Its disk may lack writes that it has acknowledged. */
    UNVERIFIED,
    /** It is in no quorum, and has found its disk as it left it. */
    VERIFIED,
    FOLLOWING,
    LEADING
  }

  /** Which disk a server runs on, and how far the log on it is synced. */
  record DiskVersion(int server, long diskId, Position synced) {
    /** Whether this is the same disk, with everything that it had then. */
    boolean includes(DiskVersion earlier) {
      return diskId == earlier.diskId && synced.reaches(earlier.synced);
    }

    static DiskVersion read(WireReader in) {
      return new DiskVersion(in.varint32(), in.int64(), Position.parse(in.bytes()));
    }

    static void write(WireWriter out, DiskVersion disk) {
      out.varint(disk.server).int64(disk.diskId).bytes(disk.synced.toBytes());
    }
  }

  /**
   * @throws MalformedException if the bytes are no status
   */
  static ServerStatus parse(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    Position position = Position.parse(in.bytes());
    int state = in.u8();
    if (state >= State.values().length) {
      throw new MalformedException("a ZooKeeper server has no state " + state);
    }
    ServerStatus status =
        new ServerStatus(
            position, State.values()[state], DiskVersion.read(in), in.list(DiskVersion::read));
    in.end();
    return status;
  }

  byte[] toBytes() {
    WireWriter out = new WireWriter().bytes(position.toBytes()).u8(state.ordinal());
    DiskVersion.write(out, disk);
    return out.list(seen, DiskVersion::write).toBytes();
  }

  /** Whether this server has seen the other on another disk, or with a longer log. */
  boolean contradicts(ServerStatus other) {
    return other.state == State.VERIFIED
        && seen.stream().anyMatch(it -> it.server == other.disk.server && !other.disk.includes(it));
  }
}
