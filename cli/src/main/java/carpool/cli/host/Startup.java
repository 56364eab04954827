package carpool.cli.host;

import carpool.cli.text.Progress;
import carpool.metadata.Pool;
import carpool.metadata.common.DurableFiles;
import carpool.metadata.common.UnavailableException;
import carpool.metadata.common.UserError;
import carpool.metadata.membership.DriverAddress;
import carpool.metadata.spec.NodeFolder;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.SharedExecutor;
import carpool.node.process.ExitStatus;
import carpool.node.store.StoreClient;
import carpool.node.store.StoreStats;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** One attempt to start this host's nodes that are down, and to see the pool ready. */
public final class Startup {
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  /** Another machine may be gone for good, and this one's nodes must start all the same. */
  private static final Duration PATIENCE_WITH_OTHER_MACHINES = Duration.ofSeconds(30);

  /** How long the other keepers get to make a quorum, once one has failed to start. */
  private static final Duration PATIENCE_WITHOUT_A_KEEPER = Duration.ofSeconds(60);

  /** A small pool starts all at once, whatever its host. */
  private static final int STARTS_AT_ONCE =
      Math.max(16, 3 * Runtime.getRuntime().availableProcessors() / 2);

  /** One that takes longer is waiting for others, and must not keep them from starting. */
  private static final Duration LONGEST_START = Duration.ofSeconds(15);

  /** A driver and its executor take about as long to start as this many nodes. */
  private static final int NODES_LEFT_AT_CREWS_START = 4 * STARTS_AT_ONCE;

  private static final int MAX_NAMES = 12;
  private static final long POLL_MILLIS = 200;
  private static final long ANSWER_SECONDS = 5;
  private static final String QUORUM =
      "ZooKeeper (it needs most of its keepers, and one that starts must hear from all the others,"
          + " or of seven from all but one)";
  private static final String USER_ERROR_PREFIX = "carpool: ";

  private final LocalPool local;
  private final PoolSpec spec;
  private final List<NodeSpec> wanted;
  private final boolean needsEveryNode;
  private final Map<String, String> inherited;
  private final Progress progress;
  private final Map<NodeSpec, String> failures = new ConcurrentHashMap<>();
  private final Queue<NodeSpec> waiting = new ArrayDeque<>();
  private final Map<Integer, Deadline> starting = new HashMap<>();
  private final Set<Integer> present = ConcurrentHashMap.newKeySet();
  private final Map<NodeSpec, Process> started = new LinkedHashMap<>();
  private final List<ProcessGroup> startedCrews = new ArrayList<>();
  private final Deadline otherMachines = Deadline.after(PATIENCE_WITH_OTHER_MACHINES);
  private boolean crewsAreStarted;
  private Deadline forQuorum;
  private volatile boolean takesJobs;
  private volatile String awaited = QUORUM;
  private volatile UserError refusal;
  private volatile List<NodeSpec> absent = List.of();

  /** For a pool that has run before. It carries on without the nodes that cannot start. */
  public static Startup ofExistingPool(LocalPool local, Progress progress) {
    return new Startup(local, local.spec().nodes(), false, Map.of(), progress);
  }

  /** For nodes that are new, each of which must start. Any others that are down stay so. */
  public static Startup ofNewNodes(LocalPool local, List<NodeSpec> nodes, Progress progress) {
    return new Startup(local, nodes, true, Map.of(), progress);
  }

  /**
   * For a node that joins a running pool. The command may come from another shell than the pool's
   * {@code up} did, so the node gets the variables that this process lacks from {@link
   * LocalPool#environmentFor}. Call this before stopping the node.
   */
  public static Startup inRunningPool(LocalPool local, NodeSpec node, Progress progress) {
    return new Startup(local, List.of(node), true, local.environmentFor(node), progress);
  }

  private Startup(
      LocalPool local,
      List<NodeSpec> wanted,
      boolean needsEveryNode,
      Map<String, String> inherited,
      Progress progress) {
    this.inherited = inherited;
    this.wanted = wanted;
    this.needsEveryNode = needsEveryNode;
    this.local = local;
    this.spec = local.spec();
    this.progress = progress;
  }

  /**
   * Returns how many nodes it started. If it fails, it stops those again, and no others.
   *
   * @throws UserError with the reason that a daemon gave for ending, or with what never came up
   */
  public int run() throws IOException, InterruptedException {
    return run(PATIENCE);
  }

  int run(Duration patience) throws IOException, InterruptedException {
    var watcher = new Thread(this::awaitReady, "readiness");
    boolean ready = false;
    try {
      wanted.stream()
          .filter(this::isDownHere)
          .sorted(
              Comparator.comparing((NodeSpec node) -> !spec.keepers().contains(node.id()))
                  .thenComparingInt(NodeSpec::pod))
          .forEach(waiting::add);
      startMore();
      // On a thread of its own: ZooKeeper's client blocks, and a daemon's death is to be told at
      // once.
      watcher.start();
      var deadline = Deadline.after(patience);
      while (awaited != null) {
        if (refusal != null) {
          throw refusal;
        }
        checkDaemons();
        startMore();
        checkQuorum();
        if (deadline.hasPassed()) {
          if (takesJobs && !needsEveryNode) {
            progress.print(
                "No longer waiting for "
                    + awaited
                    + ". `carpool status` shows when the whole pool is up.");
            break;
          }
          throw new UserError(
              "gave up waiting for %s after %d minutes. Look in each node's logs, such as %s."
                  .formatted(awaited, patience.toMinutes(), wanted.get(0).logs()));
        }
        Optional.ofNullable(awaited).ifPresent(what -> progress.update("waiting for " + what));
        watcher.join(POLL_MILLIS);
      }
      checkDaemons();
      ready = true;
      failed().forEach(node -> progress.print("Carrying on, although " + failure(node)));
      List<NodeSpec> elsewhere = absent.stream().filter(node -> !local.isHere(node)).toList();
      if (!elsewhere.isEmpty()) {
        progress.print("Carrying on without " + names(elsewhere) + ", on other machines.");
      }
      return started.size();
    } finally {
      watcher.interrupt();
      if (!ready) {
        local.stop(List.copyOf(started.keySet()));
        ProcessGroup.kill(startedCrews);
      }
    }
  }

  private boolean isDownHere(NodeSpec node) {
    ProcessGroup group = local.group(node);
    return local.isHere(node) && (group.id().isEmpty() || group.isPaused());
  }

  /**
   * Keeps the processors just busy. Hundreds of JVMs that start at once starve ZooKeeper, and lose
   * their sessions as fast as they open them. Keepers go first, and then pod after pod, so that a
   * node soon finds the others that hold its chunks.
   */
  private void startMore() throws IOException, InterruptedException {
    starting.keySet().removeAll(present);
    starting.values().removeIf(Deadline::hasPassed);
    while (!waiting.isEmpty() && starting.size() < STARTS_AT_ONCE) {
      NodeSpec node = waiting.remove();
      try {
        local.requireFoldersAnswer(List.of(node));
        new NodeFolder(node).requireOwn(spec);
        DurableFiles.createFolder(node.logs());
        Redirect log = Redirect.to(output(node).toFile());
        started.put(node, local.start(node, List.of(), inherited, log));
        starting.put(node.id(), Deadline.after(LONGEST_START));
      } catch (UserError e) {
        noteFailure(node, e.getMessage());
      } catch (IOException | UncheckedIOException e) {
        noteFailure(
            node,
            "its folder %s cannot be used (%s)."
                .formatted(node.dir(), Objects.requireNonNullElse(e.getCause(), e).getMessage()));
      }
    }
    if (!crewsAreStarted && waiting.size() <= NODES_LEFT_AT_CREWS_START) {
      for (SharedExecutor crew : local.crews()) {
        if (local.start(crew)) {
          startedCrews.add(local.group(crew));
        }
      }
      crewsAreStarted = true;
    }
  }

  private void checkDaemons() throws IOException, InterruptedException {
    for (NodeSpec node : List.copyOf(started.keySet())) {
      Process daemon = started.get(node);
      if (!daemon.isAlive()) {
        String reason =
            lastWords(node)
                .orElse(
                    "it ended with status %d. Look in %s."
                        .formatted(daemon.exitValue(), node.logs()));
        // Other nodes may not be able to tell, and would delete what that catalog does not list.
        if (daemon.exitValue() == ExitStatus.WRONG_CATALOG) {
          failures.put(node, reason);
          throw new UserError(failure(node));
        }
        local.stop(List.of(node));
        started.remove(node);
        starting.remove(node.id());
        noteFailure(node, reason);
      }
    }
  }

  private static Optional<String> lastWords(NodeSpec node) {
    try {
      return new String(Files.readAllBytes(output(node)), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith(USER_ERROR_PREFIX))
          .map(line -> line.substring(USER_ERROR_PREFIX.length()))
          .findFirst();
    } catch (IOException unreadable) {
      return Optional.empty();
    }
  }

  /**
   * @throws UserError if the pool cannot do without the node, or no other is left on this host
   */
  private void noteFailure(NodeSpec node, String reason) {
    failures.put(node, reason);
    if (needsEveryNode || wanted.stream().filter(local::isHere).allMatch(failures::containsKey)) {
      throw new UserError(failure(node));
    }
    if (spec.keepers().contains(node.id())) {
      forQuorum = Deadline.after(PATIENCE_WITHOUT_A_KEEPER);
    }
  }

  private void checkQuorum() {
    List<NodeSpec> keepers =
        failed().stream().filter(node -> spec.keepers().contains(node.id())).toList();
    if (keepers.isEmpty() || !QUORUM.equals(awaited)) {
      return;
    }
    if (2 * keepers.size() >= spec.keepers().size()) {
      throw new UserError(failure(keepers.get(0)));
    }
    if (forQuorum.hasPassed()) {
      throw new UserError(
          failure(keepers.get(0))
              + " It is a keeper, and it may have confirmed changes that the others lack. If its disk is lost for good, run `carpool up --force-quorum`.");
    }
  }

  private List<NodeSpec> failed() {
    return wanted.stream().filter(failures::containsKey).toList();
  }

  private String failure(NodeSpec node) {
    return "node " + node.name() + " did not start: " + failures.get(node);
  }

  private void awaitReady() {
    try (Pool pool = Pool.open(local.dir());
        var calls = pool.newCalls(null)) {
      var stores = new StoreClient(calls);
      while (awaited != null) {
        Thread.sleep(POLL_MILLIS);
        try {
          Optional<String> lacking = missing(Roll.of(pool), stores);
          if (!present.isEmpty()) {
            pool.format().requireCurrent();
          }
          if (absent.stream().noneMatch(local::isHere)) {
            // Until then, a node that has yet to join may be about to accept the catalog.
            pool.journal().acceptance().requireUndisputed();
          }
          awaited = lacking.orElse(null);
        } catch (UnavailableException noQuorum) {
          takesJobs = false;
          awaited = QUORUM;
        }
      }
    } catch (UserError e) {
      refusal = e;
    } catch (InterruptedException abandoned) {
      Thread.currentThread().interrupt();
    }
  }

  private Optional<String> missing(Roll roll, StoreClient stores) {
    present.retainAll(roll.members());
    Set<Integer> unconfirmed = new HashSet<>(roll.members());
    unconfirmed.removeAll(present);
    present.addAll(caughtUp(unconfirmed, stores));
    absent = wanted.stream().filter(node -> !present.contains(node.id())).toList();
    Predicate<Integer> isReady =
        pod ->
            Optional.ofNullable(roll.driversByPod().get(pod))
                .filter(DriverAddress::ready)
                .filter(Network::listens)
                .isPresent();
    List<Integer> pods =
        wanted.stream()
            .filter(node -> present.contains(node.id()))
            .map(NodeSpec::pod)
            .distinct()
            .toList();
    takesJobs = pods.stream().anyMatch(isReady);
    List<NodeSpec> needed =
        absent.stream()
            .filter(
                node ->
                    local.isHere(node) ? !failures.containsKey(node) : !otherMachines.hasPassed())
            .toList();
    if (!needed.isEmpty()) {
      return Optional.of(names(needed));
    }
    return !pods.isEmpty() && pods.stream().allMatch(isReady)
        ? Optional.empty()
        : Optional.of("the drivers and their executors");
  }

  /**
   * ZooKeeper remembers a killed node until its session expires, and by then its successor may
   * listen with an empty disk. So each member must say itself that it has its copies back.
   */
  private static Set<Integer> caughtUp(Set<Integer> members, StoreClient stores) {
    Map<Integer, CompletableFuture<Boolean>> answers = new HashMap<>();
    for (int member : members) {
      answers.put(
          member,
          stores
              .stats(member)
              .thenApply(StoreStats::caughtUp)
              .orTimeout(ANSWER_SECONDS, TimeUnit.SECONDS)
              .exceptionally(noAnswer -> false));
    }
    return members.stream().filter(id -> answers.get(id).join()).collect(Collectors.toSet());
  }

  private static String names(List<NodeSpec> nodes) {
    String first =
        nodes.stream().limit(MAX_NAMES).map(NodeSpec::name).collect(Collectors.joining(", "));
    return first + (nodes.size() > MAX_NAMES ? " and " + (nodes.size() - MAX_NAMES) + " more" : "");
  }

  private static Path output(NodeSpec node) {
    return node.logs().resolve("daemon.out");
  }
}
