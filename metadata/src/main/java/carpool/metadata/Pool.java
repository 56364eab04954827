package carpool.metadata;

import carpool.link.PoolSecret;
import carpool.link.TcpCalls;
import carpool.link.Threads;
import carpool.metadata.catalog.Catalog;
import carpool.metadata.catalog.LakeUses;
import carpool.metadata.catalog.ShardedLoads;
import carpool.metadata.catalog.Table;
import carpool.metadata.catalog.TableSnapshots;
import carpool.metadata.client.CatalogFormat;
import carpool.metadata.client.CatalogIdentity;
import carpool.metadata.client.DocumentFolder;
import carpool.metadata.client.Documents;
import carpool.metadata.client.Ensemble;
import carpool.metadata.client.Session;
import carpool.metadata.client.Watches;
import carpool.metadata.client.Witnesses;
import carpool.metadata.client.Writer;
import carpool.metadata.common.UnavailableException;
import carpool.metadata.common.UserError;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.index.IndexRegister;
import carpool.metadata.index.RunGenerations;
import carpool.metadata.jobs.JobStore;
import carpool.metadata.journal.Journal;
import carpool.metadata.membership.Membership;
import carpool.metadata.membership.PoolSpecStore;
import carpool.metadata.membership.StandIns;
import carpool.metadata.queues.QueueStore;
import carpool.metadata.security.SecretRotation;
import carpool.metadata.spec.KnownSpec;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.ZooKeeperPort;
import java.io.Closeable;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.zookeeper.client.ConnectStringParser;

/**
 * A process's way into the pool. Thread-safe. Every operation rides out the loss of a ZooKeeper
 * member and the election that follows, applies once even if its reply is lost, and throws {@link
 * UnavailableException} after a minute without an answer.
 */
public final class Pool implements Closeable {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Duration FIRST_PROBE_AFTER = Duration.ofSeconds(2);
  private static final int PROBE_TIMEOUT_MILLIS = 4_000;
  private static final Duration ONE_SERVER_PATIENCE = Duration.ofSeconds(15);
  private static final Duration CONNECTION_POLL = Duration.ofMillis(20);

  private final KnownSpec spec;
  private final PoolSecret secret;
  private final Session session;
  private final Writer writer;
  private final Watches watches;
  private final Witnesses witnesses;
  private final Documents documents;
  private final CatalogIdentity identity;
  private final CatalogFormat format;
  private final Catalog catalog;
  private final TableSnapshots snapshots;
  private final ShardedLoads shardedLoads;
  private final LakeUses lakeUses;
  private final Journal journal;
  private final Membership membership;
  private final BlobReferences holdings;
  private final PoolSpecStore specStore;
  private final StandIns standIns;
  private final IndexRegister indexes;
  private final RunGenerations runGenerations;

  Pool(KnownSpec spec, PoolSecret secret, Session session) {
    this.spec = spec;
    this.secret = secret;
    this.session = session;
    session.require(CatalogIdentity.check(session, spec.get().id(), spec.poolDir()));
    identity = new CatalogIdentity(session, spec.get().id());
    format = new CatalogFormat(session);
    writer = new Writer(session);
    watches = new Watches(session);
    witnesses = new Witnesses(session, spec::get, () -> newCalls(null), this::requireUndisputed);
    documents = new Documents(session, writer, witnesses);
    JobStore store = new JobStore(documents);
    DocumentFolder<Table> tables =
        new DocumentFolder<>(session, documents, ZnodePaths.TABLES, Table.class);
    snapshots = new TableSnapshots(session, documents, store, tables);
    catalog = new Catalog(session, documents, watches, tables, snapshots, store, null, null);
    shardedLoads = new ShardedLoads(session, documents, catalog);
    lakeUses = new LakeUses(session, documents);
    journal = new Journal(session, documents, watches, store);
    membership = new Membership(session, documents, watches);
    specStore = new PoolSpecStore(session, documents, watches, spec);
    standIns = new StandIns(documents);
    indexes = new IndexRegister(session, documents);
    runGenerations = new RunGenerations(session, documents);
    holdings = new BlobReferences(session, documents, store, tables, snapshots);
  }

  /**
   * Returns at once and connects in the background, for a daemon, which may start before ZooKeeper.
   *
   * @throws UserError if the folder holds no pool
   */
  public static Pool open(Path poolDir) {
    KnownSpec spec = new KnownSpec(poolDir);
    SecretRotation.requireNoneUnfinished(poolDir);
    PoolSecret secret = loadSecret(PoolSpec.secretDir(poolDir));
    Pool pool = new Pool(spec, secret, new Session(Ensemble.of(spec, secret), PATIENCE));
    pool.specStore.follow(latest -> {});
    return pool;
  }

  /**
   * Returns when ZooKeeper has answered.
   *
   * @throws UserError if the folder holds no pool, or the pool is not running, or runs another
   *     release, or a node has found its catalog out of date
   */
  public static Pool connect(Path poolDir) {
    Pool pool = open(poolDir);
    try {
      if (!pool.session.awaitConnection(FIRST_PROBE_AFTER) && pool.allKeepersAreDown()) {
        throw new UnavailableException(
            "the pool in " + poolDir + " is not running: start it with `carpool up`", null);
      }
      pool.format.requireCurrent();
      pool.specStore.fresh();
      pool.requireUndisputed();
      return pool;
    } catch (RuntimeException e) {
      pool.close();
      throw e;
    }
  }

  private void requireUndisputed() {
    journal.acceptance().requireUndisputed();
  }

  /** The latest that this process knows, which follows changes within moments. Never blocks. */
  public PoolSpec spec() {
    return spec.get();
  }

  public PoolSpecStore specStore() {
    return specStore;
  }

  public StandIns standIns() {
    return standIns;
  }

  public PoolSecret secret() {
    return secret;
  }

  /** Calls to the pool's nodes, from the given address or any. The caller closes them. */
  public TcpCalls newCalls(InetAddress bindOrNull) {
    return new TcpCalls(secret, bindOrNull, node -> spec().addressOf(node));
  }

  /** All that a client connects to: the nodes, and ZooKeeper's servers. */
  public List<InetSocketAddress> servers() {
    Stream<InetSocketAddress> zooKeeper =
        new ConnectStringParser(Ensemble.of(spec, secret).connectString())
            .getServerAddresses().stream()
                .map(server -> new InetSocketAddress(server.getHostString(), server.getPort()));
    return Stream.concat(spec().nodes().stream().map(NodeSpec::socketAddress), zooKeeper).toList();
  }

  public Catalog catalog() {
    return catalog;
  }

  public IndexRegister indexes() {
    return indexes;
  }

  public RunGenerations runGenerations() {
    return runGenerations;
  }

  public QueueStore queues() {
    return new QueueStore(documents);
  }

  public TableSnapshots snapshots() {
    return snapshots;
  }

  public LakeUses lakeUses() {
    return lakeUses;
  }

  public ShardedLoads shardedLoads() {
    return shardedLoads;
  }

  public Documents documents() {
    return documents;
  }

  public Journal journal() {
    return journal;
  }

  public Membership membership() {
    return membership;
  }

  public BlobReferences holdings() {
    return holdings;
  }

  public Witnesses witnesses() {
    return witnesses;
  }

  public CatalogFormat format() {
    return format;
  }

  public CatalogIdentity identity() {
    return identity;
  }

  /**
   * Asks a majority of ZooKeeper's servers, each through a pool that reads from that server alone.
   * A server answers reads from its own memory, so only this shows what a quorum holds. It costs a
   * connection to each server, and fetches only the documents that differ from ours.
   *
   * @throws UnavailableException if too few of them serve
   */
  public <T> List<T> askQuorum(Function<Pool, T> question) {
    List<Pool> servers =
        session.ensemble().eachServerAlone().stream()
            .map(server -> new Pool(spec, secret, new Session(server, ONE_SERVER_PATIENCE)))
            .toList();
    try {
      Deque<Pool> unasked = new ArrayDeque<>(servers);
      List<T> answers = new ArrayList<>();
      long deadline = System.nanoTime() + ONE_SERVER_PATIENCE.toNanos();
      while (2 * answers.size() <= servers.size()) {
        Pool server = unasked.remove();
        if (server.session.awaitConnection(CONNECTION_POLL)) {
          server.documents.copyCacheOf(documents);
          answers.add(question.apply(server));
        } else if (System.nanoTime() - deadline > 0 || Thread.currentThread().isInterrupted()) {
          throw new UnavailableException("most of ZooKeeper's servers do not answer", null);
        } else {
          unasked.add(server);
        }
      }
      return answers;
    } finally {
      // Closing waits for a server that is silent.
      servers.forEach(server -> Threads.start("pool-close", server::close));
    }
  }

  /** Ends all subscriptions. A node that joined leaves, and a leader is replaced, at once. */
  @Override
  public void close() {
    watches.close();
    witnesses.close();
    writer.release();
    session.close();
  }

  private static PoolSecret loadSecret(Path dir) {
    try {
      return PoolSecret.load(dir);
    } catch (IOException e) {
      throw new UserError(
          "cannot read the pool's secret: copy "
              + dir
              + " from a node of the pool, for its owner alone to read ("
              + e
              + ")",
          e);
    }
  }

  /** Silence proves nothing: this machine may be the one that is cut off. */
  private boolean allKeepersAreDown() {
    return !spec().keepers().isEmpty()
        && spec().keepers().stream().map(spec()::node).allMatch(Pool::refuses);
  }

  private static boolean refuses(NodeSpec keeper) {
    try (Socket socket = new Socket()) {
      socket.connect(ZooKeeperPort.STATUS.address(keeper), PROBE_TIMEOUT_MILLIS);
      return false;
    } catch (IOException e) {
      // Java reports a missing route as a refusal too, and only the text tells them apart.
      return e instanceof ConnectException
          && !String.valueOf(e.getMessage()).contains("unreachable");
    }
  }
}
