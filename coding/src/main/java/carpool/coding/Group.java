package carpool.coding;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * The members of a coded group, ascending. Each member's unit is known to all the others. A member
 * is a node, or a mirrored pair that stands for one. Immutable.
 *
 * <p>Nobody lists the groups of a stage. Each mapper finds its own with {@link #serving}, and all
 * the members of a group arrive at the same one.
 */
public final class Group {
  /** In place of a lane, for a member of a layout that has none. */
  public static final int NO_LANE = 0;

  private final int[] members;

  private Group(int[] members) {
    this.members = members;
  }

  /**
   * @throws IllegalArgumentException unless there are two members or more, ascending
   */
  public static Group of(int... members) {
    boolean ascends = IntStream.range(1, members.length).allMatch(i -> members[i - 1] < members[i]);
    if (members.length < 2 || !ascends) {
      throw new IllegalArgumentException("not a group: " + Arrays.toString(members));
    }
    return new Group(members.clone());
  }

  /**
   * The group in which {@code owner} is sent its rows of a chunk that exactly {@code mappers} have
   * mapped. Every member but the owner is one of the mappers.
   *
   * <p>In a grid, a mapper in the owner's lane is left out, which merges what the owner needs from
   * all of its lane into one unit. That is done only if two mappers remain, since a single sender
   * gains nothing.
   *
   * @param owner is not one of the mappers
   * @param laneOf gives a member's lane, or {@link #NO_LANE}
   */
  public static Group serving(int owner, List<Integer> mappers, IntUnaryOperator laneOf) {
    if (mappers.contains(owner)) {
      throw new IllegalArgumentException(owner + " has mapped the chunk itself");
    }
    int lane = laneOf.applyAsInt(owner);
    int[] members = new int[mappers.size() + 1];
    int count = 0;
    for (int mapper : mappers) {
      if (lane == NO_LANE || laneOf.applyAsInt(mapper) != lane) {
        members[count++] = mapper;
      }
    }
    if (count < Math.min(2, mappers.size())) {
      return serving(owner, mappers, any -> NO_LANE);
    }
    members[count++] = owner;
    members = Arrays.copyOf(members, count);
    Arrays.sort(members);
    return new Group(members);
  }

  public int size() {
    return members.length;
  }

  public int member(int position) {
    return members[position];
  }

  /** Negative if it is no member. */
  public int positionOf(int member) {
    return Arrays.binarySearch(members, member);
  }

  public List<Integer> members() {
    return Arrays.stream(members).boxed().toList();
  }

  /** Two members can only send each other their units, with nothing to XOR. */
  public boolean isCoded() {
    return members.length > 2;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Group group && Arrays.equals(members, group.members);
  }

  /** An array's own hash is the same for thousands of a wide pod's groups. */
  @Override
  public int hashCode() {
    int hash = 0;
    for (int member : members) {
      hash = (hash + member) * 0x9E3779B1;
    }
    return hash;
  }

  @Override
  public String toString() {
    return Arrays.toString(members);
  }
}
