package carpool.metadata.client;

import carpool.metadata.common.Subscription;
import carpool.metadata.common.UnavailableException;
import carpool.metadata.common.UserError;
import carpool.metadata.common.ZnodePaths;
import java.io.Closeable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Stat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One process's connection to ZooKeeper. Curator replaces a session that expires; this class
 * repeats requests through such losses for a bounded time. Thread-safe.
 */
public final class Session implements Closeable {
  public static final byte[] EMPTY = {};

  private static final Logger LOG = LoggerFactory.getLogger(Session.class);
  private static final Set<Code> TRANSIENT =
      Set.of(
          Code.CONNECTIONLOSS,
          Code.SESSIONEXPIRED,
          Code.SESSIONMOVED,
          Code.OPERATIONTIMEOUT,
          Code.REQUESTTIMEOUT,
          Code.THROTTLEDOP);
  private static final long RETRY_PAUSE_MILLIS = 50;

  /** May run again after any part of it took effect. */
  public interface Request<T> {
    T send(ZooKeeper zooKeeper) throws KeeperException, InterruptedException;
  }

  record Node(byte[] data, Stat stat) {}

  private interface AsyncRequest<T> {
    void send(ZooKeeper zooKeeper, String absolutePath, CompletableFuture<T> reply);
  }

  private final Ensemble ensemble;
  private final Duration patience;
  private final List<ACL> acl;
  private final CuratorFramework curator;
  private final List<Runnable> onConnectionChange = new CopyOnWriteArrayList<>();
  private volatile Request<?> precondition = zooKeeper -> null;
  private volatile long preparedSessionId;
  private volatile boolean closed;

  public Session(Ensemble ensemble, Duration patience) {
    this.ensemble = ensemble;
    this.patience = patience;
    acl = ensemble.acl();
    curator = ensemble.newClient();
    curator
        .getConnectionStateListenable()
        .addListener((client, state) -> onConnectionChange.forEach(Runnable::run));
    curator.start();
  }

  public Ensemble ensemble() {
    return ensemble;
  }

  /** The check runs first in each session, and fails every request by throwing. */
  public void require(Request<?> check) {
    precondition = check;
  }

  Duration patience() {
    return patience;
  }

  /** The listener must not block. */
  public Subscription onConnectionChange(Runnable listener) {
    onConnectionChange.add(listener);
    return () -> onConnectionChange.remove(listener);
  }

  public boolean isConnected() {
    return curator.getZookeeperClient().isConnected();
  }

  public boolean awaitConnection(Duration timeout) {
    try {
      return curator.blockUntilConnected((int) timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** Sends the operations once and does not wait: for tidying up that a sweep would also do. */
  void tryWrite(List<Op> ops) {
    try {
      if (!closed && isConnected()) {
        handle().multi(ops, (code, path, context, results) -> {}, null);
      }
    } catch (KeeperException e) {
      LOG.debug("could not tidy up", e);
    }
  }

  /** Does not wait, and tries again until the node is gone or this is closed. */
  public void deleteEventually(String path) {
    try {
      curator.delete().quietly().guaranteed().inBackground().forPath(absolute(path));
    } catch (Exception e) {
      LOG.debug("closed before it could delete {}", path, e);
    }
  }

  /** The id of the current session. Waits for one. */
  long id() {
    return retrying(ZooKeeper::getSessionId);
  }

  /** Whether the node exists, and is an ephemeral one of the current session. */
  public boolean owns(Stat node) {
    return node != null && node.getEphemeralOwner() == id();
  }

  public String absolute(String path) {
    return ensemble.root() + path;
  }

  String relative(String absolutePath) {
    return absolutePath.substring(ensemble.root().length());
  }

  public Op create(String path, byte[] data) {
    return Op.create(absolute(path), data, acl, CreateMode.PERSISTENT);
  }

  /** ZooKeeper then refuses to create anything below it. */
  Op createWithoutChildren(String path) {
    List<ACL> closedAcl = new ArrayList<>();
    acl.forEach(it -> closedAcl.add(new ACL(it.getPerms() & ~ZooDefs.Perms.CREATE, it.getId())));
    return Op.create(absolute(path), EMPTY, closedAcl, CreateMode.PERSISTENT);
  }

  public Op createEphemeral(String path) {
    return createEphemeral(path, EMPTY);
  }

  Op createEphemeral(String path, byte[] data) {
    return Op.create(absolute(path), data, acl, CreateMode.EPHEMERAL);
  }

  Op set(String path, byte[] data, int version) {
    return Op.setData(absolute(path), data, version);
  }

  public Op delete(String path, int version) {
    return Op.delete(absolute(path), version);
  }

  public Op check(String path, int version) {
    return Op.check(absolute(path), version);
  }

  /**
   * Later reads see every write that was confirmed before this call. ZooKeeper's own sync does not
   * promise that: a leader that was deposed and doesn't know it yet answers it alone. An empty
   * write needs a quorum.
   */
  public void barrier() {
    retrying(zooKeeper -> zooKeeper.multi(List.of(check("", -1))));
  }

  /**
   * A {@link #barrier} that costs no disk write, and may miss other clients' writes for a moment
   * while ZooKeeper changes leader. Watches have heard of all that it reveals when it returns.
   */
  public void sync() {
    this.<Boolean>pipelined(
        List.of(""),
        (zooKeeper, path, reply) ->
            zooKeeper.sync(path, (code, p, context) -> settle(reply, code, true), null));
  }

  /** The paths of a folder's children, sorted. */
  public List<String> children(String folder) {
    return retrying(zooKeeper -> zooKeeper.getChildren(absolute(folder), false)).stream()
        .sorted()
        .map(name -> folder + "/" + name)
        .toList();
  }

  /** Null if there is no such node. */
  public Stat stat(String path) {
    return stats(List.of(path)).get(path);
  }

  /** By path; null for a node that doesn't exist. */
  Map<String, Stat> stats(List<String> paths) {
    return pipelined(
        paths,
        (zooKeeper, path, reply) ->
            zooKeeper.exists(
                path, false, (code, p, context, stat) -> settle(reply, code, stat), null));
  }

  /** By path; null for a node that doesn't exist. */
  Map<String, Node> nodes(List<String> paths) {
    return pipelined(
        paths,
        (zooKeeper, path, reply) ->
            zooKeeper.getData(
                path,
                false,
                (code, p, context, data, stat) -> settle(reply, code, new Node(data, stat)),
                null));
  }

  /**
   * @throws UnavailableException if there was no answer within our patience
   */
  public <T> T retrying(Request<T> request) {
    long deadline = System.nanoTime() + patience.toNanos();
    KeeperException last = null;
    try {
      while (!closed && System.nanoTime() - deadline < 0) {
        try {
          if (isConnected()) {
            return request.send(prepared());
          }
        } catch (KeeperException e) {
          if (!TRANSIENT.contains(e.code())) {
            throw refused(e);
          }
          last = e;
        }
        Thread.sleep(RETRY_PAUSE_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UnavailableException("interrupted while waiting for ZooKeeper", e);
    }
    throw closed ? new UnavailableException("the pool was closed", last) : unavailable(last);
  }

  private UnavailableException unavailable(Throwable cause) {
    return new UnavailableException(
        "ZooKeeper at "
            + ensemble.connectString()
            + " gave no answer for "
            + patience.toSeconds()
            + " s: check the network, and restart the nodes that are down with `carpool up`",
        cause);
  }

  @Override
  public void close() {
    closed = true;
    curator.close();
  }

  private RuntimeException refused(KeeperException e) {
    return e.code() == Code.NOAUTH
        ? new UserError(
            "ZooKeeper keeps "
                + ensemble.root()
                + " for a pool with another secret: restore this pool's secret folder",
            e)
        : new IllegalStateException("ZooKeeper refused a request", e);
  }

  private ZooKeeper handle() throws KeeperException {
    try {
      return curator.getZookeeperClient().getZooKeeper();
    } catch (Exception e) {
      throw (KeeperException) KeeperException.create(Code.CONNECTIONLOSS).initCause(e);
    }
  }

  /** The current handle. Once in each session, makes sure that the pool's folders exist. */
  private ZooKeeper prepared() throws KeeperException, InterruptedException {
    ZooKeeper zooKeeper = handle();
    if (zooKeeper.getSessionId() != preparedSessionId) {
      precondition.send(zooKeeper);
      createMissingFolders(zooKeeper);
      preparedSessionId = zooKeeper.getSessionId();
    }
    return zooKeeper;
  }

  private void createMissingFolders(ZooKeeper zooKeeper)
      throws KeeperException, InterruptedException {
    List<String> missing = new ArrayList<>(ZnodePaths.FOLDERS);
    try {
      zooKeeper.getChildren(absolute(""), false).forEach(name -> missing.remove("/" + name));
    } catch (KeeperException.NoNodeException newPool) {
      missing.add(0, "");
    }
    try {
      if (!missing.isEmpty()) {
        zooKeeper.multi(missing.stream().map(folder -> create(folder, EMPTY)).toList());
      }
    } catch (KeeperException.NodeExistsException e) {
      // Another client was first.
    }
  }

  /** One round trip for all paths. After a loss, asks again only for what is still missing. */
  private <T> Map<String, T> pipelined(List<String> paths, AsyncRequest<T> request) {
    Map<String, T> answers = new HashMap<>();
    if (paths.isEmpty()) {
      return answers;
    }
    return retrying(
        zooKeeper -> {
          Map<String, CompletableFuture<T>> replies = new LinkedHashMap<>();
          for (String path : paths) {
            if (!answers.containsKey(path)) {
              CompletableFuture<T> reply = new CompletableFuture<>();
              replies.put(path, reply);
              request.send(zooKeeper, absolute(path), reply);
            }
          }
          for (Map.Entry<String, CompletableFuture<T>> reply : replies.entrySet()) {
            answers.put(reply.getKey(), await(reply.getValue()));
          }
          return answers;
        });
  }

  private <T> T await(CompletableFuture<T> reply) throws KeeperException, InterruptedException {
    try {
      return reply.get(patience.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw (KeeperException) e.getCause();
    } catch (TimeoutException e) {
      throw KeeperException.create(Code.OPERATIONTIMEOUT);
    }
  }

  private static <T> void settle(CompletableFuture<T> reply, int code, T value) {
    switch (Code.get(code)) {
      case OK -> reply.complete(value);
      case NONODE -> reply.complete(null);
      default -> reply.completeExceptionally(KeeperException.create(Code.get(code)));
    }
  }
}
