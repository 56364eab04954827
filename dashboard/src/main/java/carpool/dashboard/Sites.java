package carpool.dashboard;

import carpool.pool.NodeSpec;
import carpool.pool.PoolSpec;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;

/** Where a pool serves its dashboard. Each site shows the whole pool, and needs no other site. */
public final class Sites {
  private Sites() {}

  /** The keepers, which are on different hosts and carry more than an ordinary daemon anyway. */
  public static List<NodeSpec> of(PoolSpec spec) {
    List<Integer> ids =
        spec.keepers().isEmpty() ? PoolSpec.chooseKeepers(spec.nodes()) : spec.keepers();
    return ids.stream().map(spec::node).toList();
  }

  public static URI address(NodeSpec site) {
    String scheme = needsTls(site) ? "https" : "http";
    return URI.create("%s://%s:%d/".formatted(scheme, site.address(), site.dashboardPort()));
  }

  /** The same site, for this user's processes in any network namespace of its host. */
  public static Path socket(NodeSpec site) {
    return site.localSocket().resolveSibling("web.sock");
  }

  /** What never leaves the host is not worth a browser's warning about the pool's certificate. */
  static boolean needsTls(NodeSpec site) {
    return !site.isOnLoopback();
  }
}
