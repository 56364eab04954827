package carpool.exchange.driver;

import carpool.exchange.Holdings;
import carpool.exchange.MapReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The bundles that nodes received under an earlier driver. They need not be offered again. */
final class Leftovers {
  private record Key(int node, int input) {}

  private final Map<Key, List<Holdings.Received>> bundles = new HashMap<>();

  void add(int node, Holdings.Received bundle) {
    bundles.computeIfAbsent(new Key(node, bundle.input()), key -> new ArrayList<>()).add(bundle);
  }

  boolean cover(int node, MapReport accepted, List<Integer> partitions) {
    return bundles.getOrDefault(new Key(node, accepted.input()), List.of()).stream()
        .anyMatch(bundle -> bundle.covers(accepted.root(), partitions));
  }
}
