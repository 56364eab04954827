package carpool.node.repair;

import carpool.coding.Family;
import carpool.coding.Layout;
import carpool.coding.Member;
import carpool.metadata.Inventory;
import carpool.metadata.catalog.Segment;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.StoredFile;
import carpool.node.store.Repair;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The repairs that fall to one pod's leader: its pod's copies of each chunk, and the safety of any
 * other blob whose first live holder is in its pod. So a pod that is wholly down has nobody to copy
 * its tables elsewhere, and needs nobody: other pods have them, or see to their safety.
 */
record RepairScope(PoolSpec pool, int pod, Set<Integer> live) {
  /**
   * Shipped files and outputs come first: they have the fewest copies. Only those that are due are
   * kept in memory.
   */
  List<Repair.Need> needs(Inventory inventory, Predicate<Repair.Need> isWanted) {
    List<Repair.Need> needs = new ArrayList<>();
    inventory.shipped().stream()
        .filter(this::fallsToUs)
        .forEach(file -> needs.add(Repair.Need.ofShipped(file)));
    inventory.outputs().stream()
        .filter(this::fallsToUs)
        .forEach(file -> needs.add(new Repair.Need(file, 2, List.of())));
    needs.removeIf(isWanted.negate());
    inventory.tables().stream()
        .flatMap(table -> table.segments().stream())
        .forEach(segment -> needs(segment).filter(isWanted).forEach(needs::add));
    return needs;
  }

  private Stream<Repair.Need> needs(Segment segment) {
    Optional<Layout> ours =
        segment.layoutIn(pool, pod).filter(its -> segment.layouts().size() == 1 || isViable(its));
    if (ours.isEmpty()) {
      return segment.chunks().stream()
          .filter(this::fallsToUs)
          .map(chunk -> new Repair.Need(chunk, 0, List.of(), node -> false));
    }
    int copies = Math.max(2, ours.get().r());
    if (ours.get().family() == Family.MIRRORED) {
      // A chunk can be coded if each of the four nodes of its batch has it, so each is a lane.
      MirroredHolders wanted = new MirroredHolders(ours.get(), live);
      return segment.chunks().stream()
          .map(
              chunk ->
                  new Repair.Need(
                      chunk,
                      copies,
                      wanted.of(chunk).stream().map(List::of).toList(),
                      this::isOurs));
    }
    List<List<Integer>> lanes =
        ours.get().lanes().stream().map(lane -> lane.stream().map(Member::node).toList()).toList();
    return segment.chunks().stream()
        .map(chunk -> new Repair.Need(chunk, copies, lanes, this::isOurs));
  }

  /** The last few nodes of a pod are not made to take in the whole table. */
  private boolean isViable(Layout layout) {
    return 2 * live.stream().filter(this::isOurs).count() >= layout.members().size();
  }

  private boolean fallsToUs(StoredFile file) {
    return file.holders().stream().filter(live::contains).limit(1).anyMatch(this::isOurs);
  }

  private boolean isOurs(int node) {
    return pool.node(node).pod() == pod;
  }
}
