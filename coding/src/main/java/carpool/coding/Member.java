package carpool.coding;

/** A node as a code sees it. Only the ratios between capacities matter. */
public record Member(int node, double capacity) {
  public Member {
    if (!(capacity > 0) || Double.isInfinite(capacity)) {
      throw new IllegalArgumentException("node " + node + " has capacity " + capacity);
    }
  }

  static double totalCapacity(Iterable<Member> members) {
    double total = 0;
    for (Member member : members) {
      total += member.capacity;
    }
    return total;
  }
}
