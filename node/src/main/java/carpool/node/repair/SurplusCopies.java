package carpool.node.repair;

import carpool.metadata.Inventory;
import carpool.metadata.Pool;
import carpool.metadata.membership.StandIns.StandIn;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.StoredFile;
import carpool.node.repair.Mover.Move;
import carpool.node.store.Placement;
import carpool.node.store.Repair;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Undoes the repairs that could not leave a failure domain. While the only other rack is down, a
 * file gets a further copy beside its last one, and the absent holder stays on its list. When that
 * holder has returned, the further copy is one too many.
 *
 * @param returned the holder that was absent, or the node that has replaced it
 * @param standIns those that were recorded during the absence
 */
record SurplusCopies(Pool pool, int returned, List<StandIn> standIns) {
  List<Move> moves() {
    Set<StandIn> recorded = Set.copyOf(standIns);
    PoolSpec spec = pool.spec();
    Inventory inventory = pool.holdings().inventoryOf(returned);
    Placement placement = new Placement(spec);
    int pod = spec.node(returned).pod();
    // With only this pod's nodes counted as live, all that the node holds falls to this pod.
    Set<Integer> members = spec.nodesOf(pod).stream().map(NodeSpec::id).collect(Collectors.toSet());
    return new RepairScope(spec, pod, members)
        .needs(inventory, need -> need.file().holders().contains(returned)).stream()
            .flatMap(need -> undo(need, recorded, placement).stream())
            .toList();
  }

  private Optional<Move> undo(Repair.Need need, Set<StandIn> recorded, Placement placement) {
    StoredFile file = need.file();
    return file.holders().stream()
        .filter(holder -> holder != returned && file.holders().contains(returned))
        .filter(holder -> recorded.contains(new StandIn(file.digest(), holder)))
        .map(holder -> new Move(file, holder, Optional.of(returned)))
        .filter(move -> need.isMetBy(move.holdersAfter(), placement))
        .findFirst();
  }
}
