package carpool.metadata.zookeeper;

import carpool.link.MalformedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import java.util.Collection;

/**
 * What one ZooKeeper server tells another over their {@link StatusPort}s.
 *
 * @param position how far its log goes, with the writes that are not yet synced
 */
record ServerStatus(Position position, State state) {
  enum State {
    /** It is in no quorum. */
    WAITING,
    FOLLOWING,
    LEADING
  }

  /**
   * @throws MalformedException if the bytes are no status
   */
  static ServerStatus parse(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    Position position = Position.parse(in.bytes());
    int state = in.u8();
    in.end();
    if (state >= State.values().length) {
      throw new MalformedException("a ZooKeeper server has no state " + state);
    }
    return new ServerStatus(position, State.values()[state]);
  }

  byte[] toBytes() {
    return new WireWriter().bytes(position.toBytes()).u8(state.ordinal()).toBytes();
  }

  /**
   * Whether these answers come from a leader with a catalog and enough of its followers to be a
   * majority. They have caught up since they started, so between them they have every confirmed
   * write. The leader must be among them, because it may still count an acknowledgement that the
   * asking server has forgotten.
   */
  static boolean includeQuorum(Collection<ServerStatus> answers, int servers) {
    return answers.stream()
        .filter(it -> it.state == State.LEADING && it.position.origin() != 0)
        .anyMatch(leader -> 2 * answers.stream().filter(leader::servesWith).count() > servers);
  }

  private boolean servesWith(ServerStatus other) {
    return other.state != State.WAITING
        && other.position.epoch() == position.epoch()
        && other.position.origin() == position.origin();
  }
}
