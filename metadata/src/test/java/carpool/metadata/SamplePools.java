package carpool.metadata;

import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Specs of pools that are never started. */
public final class SamplePools {
  private SamplePools() {}

  /** One pod of small, mid and large nodes, which have 1, 2 and 4 cores. */
  public static PoolSpec onePod(int small, int mid, int large, IntFunction<String> addresses) {
    List<NodeSpec> nodes = new ArrayList<>();
    for (int id = 0; id < small + mid + large; id++) {
      nodes.add(node(id, id < small ? 1 : id < small + mid ? 2 : 4, addresses.apply(id)));
    }
    return new PoolSpec("sample", nodes, List.of(0), null, "239.255.7.1", 20_001, true);
  }

  public static NodeSpec node(int id, int cores, String address) {
    return new NodeSpec(id, "n" + id, "c" + cores, 0, "h" + id, address, 7000, cores, 1, 1, "/n");
  }
}
