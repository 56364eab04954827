package carpool.cli.report;

import carpool.metadata.spec.PoolSpec;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * What the loss of one rack would do to a pool, going by its description.
 *
 * @param survivable whether the pool would go on working, whichever rack it is
 * @param consequence whole sentences, with the remedy if there is one
 */
public record RackLoss(boolean survivable, String found, String consequence) {
  private static final int MIN_RACKS_TO_LOSE_ONE = 3;

  public static RackLoss of(PoolSpec spec) {
    List<String> racks = spec.racks();
    if (racks.size() < 2) {
      return new RackLoss(
          false,
          racks.isEmpty() ? "the pool names no racks" : "every node is in rack " + racks.get(0),
          "Copies are only kept on different hosts, so losing a rack can lose data.");
    }
    String found = "the pool has %d racks".formatted(racks.size());
    Optional<String> majority = rackWithZooKeeperMajority(spec);
    if (majority.isPresent()) {
      found += ", and a majority of ZooKeeper's servers is in rack " + majority.get();
    }
    if (racks.size() < MIN_RACKS_TO_LOSE_ONE) {
      return new RackLoss(
          false,
          found,
          "Either rack has a copy of every table and output, but no job or load completes while one is down.\n"
              + majority
                  .map(
                      rack ->
                          "Without rack %s, nothing can be read either, and its disks may take the last commits with them.\n"
                              .formatted(rack))
                  .orElse("")
              + "It takes three racks to work without any one of them.");
    }
    if (majority.isPresent()) {
      return new RackLoss(
          false,
          found,
          "The pool stops without that rack. Run `carpool racks` to spread the servers.");
    }
    return new RackLoss(
        true,
        found,
        spec.keepers().isEmpty()
            ? "It can lose any one of them, provided that its external ZooKeeper can."
            : "It can lose any one of them.");
  }

  /** The text for a command to print, if the pool names racks but cannot do without one. */
  public static Optional<String> warning(PoolSpec spec) {
    return Optional.of(of(spec))
        .filter(loss -> !spec.racks().isEmpty() && !loss.survivable())
        .map(RackLoss::toText);
  }

  public String toText() {
    return Character.toUpperCase(found.charAt(0)) + found.substring(1) + ". " + consequence;
  }

  private static Optional<String> rackWithZooKeeperMajority(PoolSpec spec) {
    return spec.keepers().stream()
        .collect(Collectors.groupingBy(spec::failureDomain, Collectors.counting()))
        .entrySet()
        .stream()
        .filter(rack -> 2 * rack.getValue() > spec.keepers().size())
        .map(Map.Entry::getKey)
        .findAny();
  }
}
