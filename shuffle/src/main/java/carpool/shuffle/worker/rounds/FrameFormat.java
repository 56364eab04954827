package carpool.shuffle.worker.rounds;

import carpool.coding.Group;
import carpool.link.MalformedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import carpool.shuffle.protocol.Messages;

/**
 * The payload of a frame: the service, the kind of its records, the round's id, and then records to
 * its end. A wide pod sends millions of records, so they are packed by hand, as varints. Their
 * version is that of the request that opened the round.
 */
public final class FrameFormat {
  static final int HEADER_BYTES = 2 + Long.BYTES;

  /** The kind of a frame of {@link UnitSize}s. */
  public static final int SIZES = 0;

  /** The kind of a frame of {@link Span}s. */
  public static final int SPANS = 1;

  private static final int MAX_MEMBERS = 64;

  private FrameFormat() {}

  /** Tells a member of a group the size of its own unit, which only the others know. */
  public record UnitSize(Group group, int position, long bytes) {
    public void write(WireWriter out) {
      writeGroup(out, group).varint(position).varint(bytes);
    }

    static UnitSize read(WireReader in) {
      Group group = readGroup(in);
      return new UnitSize(
          group, Messages.below(group.size(), in.varint32()), Messages.length(in.varint()));
    }
  }

  /**
   * A part of a group's coded stream. The coded bytes follow it, after their length. It carries the
   * sizes that the sender fitted its split to, so it can be decoded even if a list of sizes was
   * lost, on either side.
   */
  public record Span(Group group, long[] unitBytes, long offset) {
    public WireWriter write(WireWriter out) {
      writeGroup(out, group);
      for (long bytes : unitBytes) {
        out.varint(bytes);
      }
      return out.varint(offset);
    }

    static Span read(WireReader in) {
      Group group = readGroup(in);
      long[] unitBytes = new long[group.size()];
      for (int position = 0; position < unitBytes.length; position++) {
        unitBytes[position] = Messages.length(in.varint());
      }
      return new Span(group, unitBytes, Messages.length(in.varint()));
    }
  }

  public static WireWriter begin(int kind, long round, int expectedBytes) {
    return new WireWriter(expectedBytes).u8(Messages.SERVICE).u8(kind).int64(round);
  }

  private static WireWriter writeGroup(WireWriter out, Group group) {
    out.varint(group.size());
    for (int position = 0; position < group.size(); position++) {
      out.varint(group.member(position));
    }
    return out;
  }

  private static Group readGroup(WireReader in) {
    int[] members = new int[Messages.below(MAX_MEMBERS, in.varint32())];
    for (int position = 0; position < members.length; position++) {
      members[position] = in.varint32();
    }
    return group(members);
  }

  /** A group that came from another node. */
  public static Group group(int[] members) {
    try {
      return Group.of(members);
    } catch (IllegalArgumentException e) {
      throw new MalformedException(e.getMessage());
    }
  }
}
