package carpool.metadata.zookeeper;

import carpool.link.WireReader;
import carpool.link.WireWriter;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * How far a keeper's log goes, in the order that ZooKeeper elects by: of any members that include
 * one with a committed write, the furthest has that write.
 *
 * @param origin names the history that the log belongs to, or is 0 while its tree is empty. It is
 *     the moment when the pool's root was created, which the logs of every release have.
 */
public record Position(long epoch, long zxid, long origin) implements Comparable<Position> {
  static final Position EMPTY = new Position(0, 0);

  /**
   * Members that have logged nothing in an epoch yet hold the same history. But its leader counts
   * from the epoch's first zxid and its followers from their last write, so make them equal.
   */
  public Position {
    zxid = Math.max(zxid, ZxidUtils.makeZxid(epoch, 0));
  }

  public Position(long epoch, long zxid) {
    this(epoch, zxid, 0);
  }

  /**
   * @throws carpool.link.MalformedException if the bytes are no position
   */
  public static Position parse(byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    Position position = new Position(reader.int64(), reader.int64(), reader.int64());
    reader.end();
    return position;
  }

  public byte[] toBytes() {
    return new WireWriter().int64(epoch).int64(zxid).int64(origin).toBytes();
  }

  /** Whether the two logs hold different catalogs, so that neither is ahead of the other. */
  boolean isForeignTo(Position other) {
    return origin != 0 && other.origin != 0 && origin != other.origin;
  }

  /**
   * Whether the log has seen elections but never a catalog, as when keepers start without their
   * disks. However far it goes, it must not replace a log that has one.
   */
  boolean hasOnlyElections() {
    return origin == 0 && !EMPTY.reaches(this);
  }

  boolean reaches(Position other) {
    return compareTo(other) >= 0;
  }

  @Override
  public int compareTo(Position other) {
    return epoch != other.epoch ? Long.compare(epoch, other.epoch) : Long.compare(zxid, other.zxid);
  }
}
