package carpool.coding;

import java.util.List;

/** The share of a table that the same nodes store. The holders are sorted. */
public record Batch(List<Integer> holders, double share) {
  public Batch {
    holders = holders.stream().sorted().toList();
  }
}
