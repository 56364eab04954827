package carpool.cli.host;

import carpool.dashboard.Sites;
import carpool.link.PoolSecret;
import carpool.metadata.client.CatalogIdentity;
import carpool.metadata.common.DurableFiles;
import carpool.metadata.common.UserError;
import carpool.metadata.common.Variable;
import carpool.metadata.security.PrivateFolders;
import carpool.metadata.spec.NodeFolder;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.SharedExecutor;
import carpool.metadata.zookeeper.EmbeddedZooKeeper;
import carpool.node.client.MulticastCheck;
import carpool.node.process.Jvm;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The part of a pool that is on this host: its folder, its processes and its link. */
public final class LocalPool {
  private final Path dir;
  private final RunningDaemons daemons;
  private final List<Path> created = new ArrayList<>();
  private final HungFolders folders = new HungFolders();

  /** Nodes that must not start, because they would join any catalog or quorum. The others may. */
  private final Map<Integer, IOException> unrevoked = new HashMap<>();

  /** The folder need not exist. Every spelling of its path gives the same {@link #dir}. */
  public LocalPool(Path dir) throws IOException {
    this.dir = dir.toFile().getCanonicalFile().toPath();
    daemons = new RunningDaemons(this.dir);
  }

  public Path dir() {
    return dir;
  }

  public boolean exists() {
    return Files.exists(PoolSpec.file(dir));
  }

  public PoolSpec spec() {
    return PoolSpec.read(dir);
  }

  public ShapedLink link() {
    return new ShapedLink(dir, daemons);
  }

  public DashboardProxyProcess door() {
    return new DashboardProxyProcess(dir, link());
  }

  /** Where a browser on this host finds the dashboard. Those that listen come first. */
  public List<URI> dashboards() throws IOException {
    if (link().isOpen()) {
      return door().address().stream().toList();
    }
    Map<Boolean, List<URI>> listening =
        Sites.of(spec()).stream()
            .map(Sites::address)
            .collect(Collectors.partitioningBy(Network::listens));
    return Stream.concat(listening.get(true).stream(), listening.get(false).stream()).toList();
  }

  public ProcessGroup group(NodeSpec node) {
    return groupOfDaemon("node-" + node.name(), String.valueOf(node.id()));
  }

  private ProcessGroup groupOfDaemon(String name, String lastArgument) {
    return new ProcessGroup(
        dir, name, () -> Optional.ofNullable(daemons.byLastArgument().get(lastArgument)));
  }

  public List<SharedExecutor> crews() {
    return SharedExecutor.all(dir);
  }

  public ProcessGroup group(SharedExecutor crew) {
    return groupOfDaemon(crew.name(), crew.name());
  }

  public boolean isHere(NodeSpec node) {
    return Network.isHere(node);
  }

  /** Whether the pods can multicast their frames. It may take a few seconds. */
  public boolean hasMulticast() throws IOException, InterruptedException {
    return MulticastCheck.worksInPods(spec(), PoolSecret.load(PoolSpec.secretDir(dir)));
  }

  /** Whether any node runs on this host. */
  public boolean hasRunningNodes() {
    return exists() && spec().nodes().stream().anyMatch(node -> group(node).id().isPresent());
  }

  /**
   * Whether the pool is known not to run: all its nodes are on this host, and none of them runs.
   */
  public boolean isDown() {
    return !hasRunningNodes()
        && runningOriginal().isEmpty()
        && spec().nodes().stream().allMatch(this::isHere);
  }

  /** If this is a copy with no running nodes of its own, the folder that runs them on this host. */
  public Optional<LocalPool> runningOriginal() {
    try {
      Optional<Path> home = new PoolHome(dir).original();
      return home.isEmpty() || hasRunningNodes()
          ? Optional.empty()
          : Optional.of(new LocalPool(home.get())).filter(LocalPool::hasRunningNodes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Writes the secret and pool.json, and returns what was written: a pool on loopback addresses is
   * told whether multicast works there.
   *
   * @throws UserError if the folder of one of this host's nodes is in use
   */
  public PoolSpec create(PoolSpec wanted) throws IOException {
    nodesHere(wanted).stream().flatMap(NodeFolder::allOf).forEach(it -> it.requireUnused(wanted));
    Stream.of(PoolSpec.file(dir), SharedExecutor.file(dir), PoolSpec.secretDir(dir))
        .filter(Files::notExists)
        .forEach(created::add);
    boolean onLoopback = wanted.node(0).isOnLoopback();
    PoolSpec spec =
        onLoopback && !Network.loopbackMulticasts(wanted.multicastGroup())
            ? wanted.withoutMulticast()
            : wanted;
    PrivateFolders.ensure(dir);
    if (!Files.exists(PoolSpec.secretDir(dir))) {
      PoolSecret.create(PoolSpec.secretDir(dir));
    }
    DurableFiles.syncParents(dir);
    CatalogIdentity.forget(dir);
    new PoolHome(dir).record();
    spec.write(dir);
    return spec;
  }

  /**
   * Undoes this object's {@link #create} for a pool that never started, and deletes only what that
   * and the pool's daemons made. Its logs stay, and so does a pool that has stored anything.
   */
  public void discard() throws IOException {
    PoolSpec spec = spec();
    List<NodeFolder> ours =
        nodesHere(spec).stream()
            .flatMap(NodeFolder::allOf)
            .filter(it -> it.label().filter(label -> label.pool().equals(spec.id())).isPresent())
            .toList();
    if (!created.contains(PoolSpec.file(dir)) || ours.stream().anyMatch(NodeFolder::hasBlobs)) {
      return;
    }
    for (NodeFolder folder : ours) {
      for (Path data : folder.dataFolders()) {
        Folders.delete(data);
      }
      Files.delete(folder.labelFile());
    }
    for (Path path : created) {
      Folders.delete(path);
    }
    new PoolHome(dir).forget();
  }

  /**
   * Call this before starting nodes, or changing what they read from this folder.
   *
   * @throws UserError if this folder is a copy of the pool's, or was moved
   */
  public void requireOriginal() throws IOException {
    requireOwnProcesses();
    if (exists()) {
      List<NodeSpec> nodes = answeringNodesHere(spec());
      if (nodes.isEmpty()) {
        requireFoldersAnswer(spec().nodes());
      }
      new PoolHome(dir).requireHere(spec(), nodes);
    }
  }

  /**
   * @throws UserError if one of these nodes is on this host, and its own folder hangs
   */
  public void requireFoldersAnswer(List<NodeSpec> nodes) {
    for (NodeSpec node : nodes) {
      if (isHere(node) && !folders.answers(node)) {
        throw HungFolders.refusal(node.dir());
      }
    }
  }

  /**
   * Until the result is closed, this host's nodes join whatever catalog ZooKeeper has.
   *
   * @param warn is told of each node that is left out because its folder cannot be written
   */
  public Closeable acceptCatalog(Consumer<String> warn) throws IOException {
    PoolSpec spec = spec();
    List<NodeSpec> nodes = answeringNodesHere(spec);
    nodes.forEach(node -> new NodeFolder(node).requireOwn(spec));
    for (NodeSpec node : nodes) {
      try {
        if (Files.isDirectory(Path.of(node.dir()))) {
          Files.write(new NodeFolder(node).acceptCatalogFile(), new byte[0]);
        }
      } catch (IOException e) {
        warn.accept(
            "--accept-catalog leaves out %s, whose folder cannot be written (%s)."
                .formatted(node.name(), e.getMessage()));
      }
    }
    CatalogIdentity.forget(dir);
    return this::revokePermissions;
  }

  /**
   * Until the result is closed, this host's keepers may form a quorum without those that are down.
   *
   * @param warn is told of each keeper whose folder cannot be written. It may be the lost one.
   */
  public Closeable forceQuorum(Consumer<String> warn) {
    PoolSpec spec = spec();
    for (NodeSpec keeper :
        spec.keepers().stream()
            .map(spec::node)
            .filter(this::isHere)
            .filter(folders::answers)
            .toList()) {
      try {
        EmbeddedZooKeeper.allowColdStart(spec, keeper.id());
      } catch (UncheckedIOException e) {
        warn.accept(
            "--force-quorum leaves out %s, whose folder cannot be written (%s)."
                .formatted(keeper.name(), e.getCause().getMessage()));
      }
    }
    return this::revokePermissions;
  }

  private List<NodeSpec> nodesHere(PoolSpec spec) {
    return spec.nodes().stream().filter(this::isHere).toList();
  }

  /** The others' folders must not be touched, and {@link #start} refuses those nodes. */
  private List<NodeSpec> answeringNodesHere(PoolSpec spec) {
    return nodesHere(spec).stream().filter(folders::answers).toList();
  }

  private void requireOwnProcesses() throws IOException {
    Optional<Path> original =
        ProcessGroup.recorded(dir).stream()
            .flatMap(group -> group.originalPoolDir().stream())
            .findFirst()
            .or(() -> runningOriginal().map(LocalPool::dir));
    if (original.isPresent()) {
      throw new UserError(
          "%s is a copy of the folder of a running pool. Start and stop that pool with --dir %s."
              .formatted(dir, original.get()));
    }
  }

  /** Waits until no other command is starting nodes, and keeps others waiting until closed. */
  public Closeable lock() throws IOException {
    PrivateFolders.ensure(dir);
    Path file = Files.createDirectories(ProcessGroup.runDir(dir)).resolve("lock");
    FileChannel lock =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)
            .lock()
            .channel();
    revokePermissions();
    return lock;
  }

  /** A command gives these under the lock, and leaves them behind only if it is killed. */
  private void revokePermissions() {
    for (NodeSpec node : exists() ? answeringNodesHere(spec()) : List.<NodeSpec>of()) {
      NodeFolder folder = new NodeFolder(node);
      for (Path permission : List.of(folder.acceptCatalogFile(), folder.coldStartFile())) {
        if (Files.exists(permission)) {
          try {
            Files.deleteIfExists(permission);
          } catch (IOException e) {
            unrevoked.put(node.id(), e);
          }
        }
      }
    }
  }

  /**
   * The variables of the node's daemon or, if that is down, of another that runs on this host. They
   * have a {@code JAVA_HOME} if that daemon runs on another Java than this process.
   */
  public Map<String, String> environmentFor(NodeSpec node) {
    return Stream.concat(Stream.of(node), spec().nodes().stream())
        .map(it -> group(it).leader().map(LocalPool::variablesOf).orElse(Map.of()))
        .filter(variables -> !variables.isEmpty())
        .findFirst()
        .orElse(Map.of());
  }

  private static Map<String, String> variablesOf(ProcessStat daemon) {
    Map<String, String> variables = new HashMap<>(daemon.environment());
    String home = daemon.arguments().get(0).replaceFirst("/bin/java$", "");
    if (!variables.isEmpty() && !home.equals(System.getProperty("java.home"))) {
      variables.putIfAbsent(Variable.JAVA_HOME.name(), home);
    }
    return variables;
  }

  /** Starts a node's daemon, once whatever is left of its last life has been ended. */
  public Process start(NodeSpec node, ProcessBuilder.Redirect output)
      throws IOException, InterruptedException {
    return start(node, List.of(), output);
  }

  /** The same, through a wrapper such as {@code nsenter} that becomes the command after it. */
  public Process start(NodeSpec node, List<String> wrapper, ProcessBuilder.Redirect output)
      throws IOException, InterruptedException {
    return start(node, wrapper, Map.of(), output);
  }

  /**
   * @param inherited variables that the daemon gets unless this process has its own values for them
   */
  Process start(
      NodeSpec node,
      List<String> wrapper,
      Map<String, String> inherited,
      ProcessBuilder.Redirect output)
      throws IOException, InterruptedException {
    requireFoldersAnswer(List.of(node));
    if (unrevoked.containsKey(node.id())) {
      throw new IOException("cannot delete " + unrevoked.get(node.id()).getMessage());
    }
    stop(List.of(node));
    var daemon = new ProcessBuilder(new ArrayList<>(wrapper));
    inherited.forEach(daemon.environment()::putIfAbsent);
    daemon.command().addAll(Jvm.installed(daemon.environment()).daemon(dir, node));
    return group(node).start(daemon.redirectErrorStream(true).redirectOutput(output));
  }

  /** Starts a crew's daemon, unless it runs. Returns whether it did. */
  public boolean start(SharedExecutor crew) throws IOException, InterruptedException {
    ProcessGroup group = group(crew);
    if (group.id().isPresent() && !group.isPaused()) {
      return false;
    }
    ProcessGroup.kill(List.of(group));
    Path output = Files.createDirectories(crew.logs()).resolve("daemon.out");
    var daemon = new ProcessBuilder(Jvm.installed().daemon(dir, crew));
    group.start(daemon.redirectErrorStream(true).redirectOutput(output.toFile()));
    return true;
  }

  public void stop(List<NodeSpec> nodes) throws IOException, InterruptedException {
    ProcessGroup.kill(nodes.stream().map(this::group).toList());
  }

  /** Ends every process of the pool on this host, and its link. It needs no pool.json. */
  public void stop() throws IOException, InterruptedException {
    requireOwnProcesses();
    List<ProcessGroup> groups = new ArrayList<>(ProcessGroup.recorded(dir));
    for (ProcessStat daemon : new RunningDaemons(dir).all()) {
      groups.add(new ProcessGroup(dir, "daemon-" + daemon.pid(), () -> Optional.of(daemon)));
    }
    ProcessGroup.kill(groups);
  }
}
