package carpool.dashboard;

import carpool.link.PoolSecret;
import carpool.link.tunnel.Tunnel;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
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

  /**
   * Whether the site itself listens at its address. If it is down, or came too late, another user's
   * process may listen there, and must not be shown the token. Blocks for some seconds at most.
   */
  public static boolean ownsItsAddress(NodeSpec site, PoolSecret secret) {
    try {
      if (needsTls(site)) {
        return Tunnel.knock(secret, new InetSocketAddress(site.address(), site.dashboardPort()));
      }
      // A site opens its Unix socket only once it has its port, and closes both together.
      SocketChannel.open(UnixDomainSocketAddress.of(socket(site))).close();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** What never leaves the host is not worth a browser's warning about the pool's certificate. */
  static boolean needsTls(NodeSpec site) {
    return !site.isOnLoopback();
  }
}
