package carpool.planner;

import carpool.coding.Layout;
import carpool.coding.LayoutChoice;
import carpool.coding.Member;
import carpool.coding.Pair;
import carpool.coding.Pairing;
import java.util.List;
import java.util.Map;

/**
 * How one pod stores one table.
 *
 * @param pairs the pod's
 * @param hosts of each member, by node
 */
public record Storage(
    List<Member> members, List<Pair> pairs, Map<Integer, String> hosts, long tableBytes) {
  /** Copies beyond the least must leave room for the shuffles that they are to speed up. */
  private static final double UNPLANNED_SHARE_OF_FREE_DISK = 0.5;

  /** For a pod that has not been made yet, and so has no pairs. */
  public Storage(List<Member> members, Map<Integer, String> hosts, long tableBytes) {
    this(members, Pairing.of(members, List.of(hosts::get)), hosts, tableBytes);
  }

  public LayoutChoice choice() {
    return new LayoutChoice(members, pairs, hosts, tableBytes);
  }

  /** The best code for so many copies, or for as many as the pod's size allows. */
  public Layout withCopies(int copies) {
    int possible = Math.min(members.size(), Math.max(Setting.MIN_COPIES, copies));
    return choice().best(possible);
  }

  /**
   * For a table whose jobs are not known: the most copies that leave room for them, or else the
   * least, even if those do not fit.
   *
   * @param freeBytes of each member, by node
   */
  public Layout unplanned(Map<Integer, Long> freeBytes) {
    for (int copies = Setting.MAX_COPIES; copies > Setting.MIN_COPIES; copies--) {
      Layout layout = withCopies(copies);
      if (layout.heldShares().entrySet().stream()
          .allMatch(
              held ->
                  held.getValue() * tableBytes
                      <= UNPLANNED_SHARE_OF_FREE_DISK * freeBytes.get(held.getKey()))) {
        return layout;
      }
    }
    return withCopies(Setting.MIN_COPIES);
  }
}
