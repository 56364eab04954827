package carpool.metadata.client;

import carpool.link.PoolSecret;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.ZooKeeperPort;
import java.nio.charset.StandardCharsets;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ConnectStringParser;
import org.apache.zookeeper.client.HostProvider;
import org.apache.zookeeper.client.StaticHostProvider;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.server.auth.DigestAuthenticationProvider;

/**
 * How a client reaches the pool's ZooKeeper.
 *
 * @param servers gives a connect string, which changes when a keeper is replaced
 * @param root the pool's subtree
 * @param login for ZooKeeper's digest scheme, or null where TLS already keeps strangers out
 */
public record Ensemble(Supplier<String> servers, String root, ZKClientConfig config, String login) {
  public static final int SESSION_TIMEOUT_MILLIS = 6_000;

  public static final String EMBEDDED_ROOT = "/carpool";

  /** Only long lists of children come near this. */
  private static final int MAX_REPLY_BYTES = 16 << 20;

  public static Ensemble of(Supplier<PoolSpec> spec, PoolSecret secret) {
    return spec.get().externalZooKeeper() != null
        ? external(spec.get(), secret)
        : embedded(() -> keepersOf(spec.get()), secret);
  }

  private static String keepersOf(PoolSpec spec) {
    return spec.keepers().stream()
        .map(id -> ZooKeeperPort.CLIENT.hostAndPort(spec.node(id)))
        .collect(Collectors.joining(","));
  }

  public static Ensemble embedded(Supplier<String> servers, PoolSecret secret) {
    ZKClientConfig config = baseConfig();
    // The pool's own servers know a client by TLS, so SASL would gain nothing. It is for an
    // external ZooKeeper, whose operator sets it. See journal/zookeeper.md.
    config.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
    Tls.configureClient(config, secret);
    return new Ensemble(servers, EMBEDDED_ROOT, config, null);
  }

  /** TLS and SASL are the operator's to set, by ZooKeeper's own system properties. */
  private static Ensemble external(PoolSpec spec, PoolSecret secret) {
    String password = Base64.getEncoder().encodeToString(secret.derive("zookeeper login"));
    return new Ensemble(
        spec::externalZooKeeper,
        ZnodePaths.of("", "carpool-" + spec.id()),
        baseConfig(),
        "carpool:" + password);
  }

  private static ZKClientConfig baseConfig() {
    ZKClientConfig config = new ZKClientConfig();
    config.setProperty(ZKClientConfig.JUTE_MAXBUFFER, Integer.toString(MAX_REPLY_BYTES));
    return config;
  }

  public String connectString() {
    return servers.get();
  }

  /** The same pool, through each one of the servers. */
  public List<Ensemble> eachServerAlone() {
    String[] serversAndChroot = connectString().split("/", 2);
    String chroot = serversAndChroot.length > 1 ? "/" + serversAndChroot[1] : "";
    return Stream.of(serversAndChroot[0].split(","))
        .map(server -> new Ensemble(() -> server.strip() + chroot, root, config, login))
        .toList();
  }

  /** Not yet started. It never retries: only {@link Session}'s callers know what is safe to. */
  public CuratorFramework newClient() {
    CuratorFrameworkFactory.Builder builder =
        CuratorFrameworkFactory.builder()
            .connectString(connectString())
            .zookeeperFactory(
                (hosts, timeoutMillis, watcher, readOnly) ->
                    new ZooKeeper(hosts, timeoutMillis, watcher, readOnly, hostProvider(), config))
            .ensembleTracker(false)
            .sessionTimeoutMs(SESSION_TIMEOUT_MILLIS)
            .connectionTimeoutMs(SESSION_TIMEOUT_MILLIS)
            .retryPolicy(new RetryNTimes(0, 0));
    if (login != null) {
      builder.authorization("digest", login.getBytes(StandardCharsets.UTF_8));
    }
    return builder.build();
  }

  private HostProvider hostProvider() {
    return login == null
        ? new ZooKeeperHosts(servers)
        : new StaticHostProvider(new ConnectStringParser(connectString()).getServerAddresses());
  }

  /** Who may read and write what we create. */
  public List<ACL> acl() {
    if (login == null) {
      return ZooDefs.Ids.OPEN_ACL_UNSAFE;
    }
    try {
      Id us = new Id("digest", DigestAuthenticationProvider.generateDigest(login));
      // ZooKeeper asks the list whether it contains null, which List.of() does not allow.
      return new ArrayList<>(List.of(new ACL(ZooDefs.Perms.ALL, us)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
