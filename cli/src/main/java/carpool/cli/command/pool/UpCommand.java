package carpool.cli.command.pool;

import carpool.cli.change.RackChange;
import carpool.cli.command.PoolCommand;
import carpool.cli.host.LinkRate;
import carpool.cli.host.LocalPool;
import carpool.cli.host.MetastoreProcess;
import carpool.cli.host.ShapedLink;
import carpool.cli.host.Startup;
import carpool.cli.report.KeeperLoss;
import carpool.cli.report.PoolStatus;
import carpool.cli.report.RackLoss;
import carpool.cli.setup.PoolFile;
import carpool.cli.setup.PoolRequest;
import carpool.cli.setup.SharedExecutors;
import carpool.cli.setup.StandardNodes;
import carpool.cli.text.Progress;
import carpool.metadata.Pool;
import carpool.metadata.common.UserError;
import carpool.metadata.security.SecretRotation;
import carpool.metadata.spec.LocalMetastore;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.SharedExecutor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    description = {
      "Start a pool on this host, and return when it is ready.",
      "On an existing pool, restart whatever is down."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  carpool up --nodes 2,10,3",
      "  carpool up --nodes 2,4,2 --pods 2",
      "  carpool up --pool pool.toml --link 400mbit"
    })
public final class UpCommand extends PoolCommand {
  @Option(
      names = "--nodes",
      paramLabel = "S,M,L",
      description = "How many small, mid and large nodes, of 1, 2 and 4 cores.")
  private StandardNodes nodes;

  @Option(
      names = "--pool",
      paramLabel = "FILE",
      description = "Other sizes or machines, in TOML: see docs/pools.md.")
  private Path poolFile;

  @Mixin private PodsOption pods;

  @Option(
      names = "--racks",
      paramLabel = "N",
      description = "With --nodes: deal them into so many make-believe racks, to try losing one.")
  private Integer racks;

  @Option(
      names = "--link",
      paramLabel = "RATE",
      description = "Give the pool a shaped link of its own, such as 400mbit. 0 only counts bytes.")
  private LinkRate rate;

  @Option(
      names = "--metastore",
      paramLabel = "local",
      description =
          "Give a new pool a Hive metastore of its own, for the jobs that name no other: see docs/lake.md.")
  private String metastore;

  /**
   * Lets the remaining keepers elect a leader without one whose machine is gone. It is off because
   * the missing keeper may alone hold the last confirmed changes. Turn it on only if that machine
   * is lost for good and the pool will not start without it. There is no gain to measure. See
   * journal/real-machines.md and journal/bugs/force-quorum-starts-empty-over-damaged-data.md.
   */
  @Option(
      names = "--force-quorum",
      description =
          "Start although a keeper's machine is lost for good. Give it on each other keeper's,"
              + " at the same time.")
  private boolean forceQuorum;

  /**
   * Lets a pool start on a catalog that is empty or older than its nodes' files. It is off because
   * the nodes then delete every file that this catalog does not list. Turn it on only if the newer
   * catalog is lost for good, and you can do without what it alone listed. There is no gain to
   * measure. See journal/bugs/moving-to-another-zookeeper-deletes-all-data.md.
   */
  @Option(
      names = "--accept-catalog",
      description =
          "Start although ZooKeeper's catalog is empty or older than the nodes' files. They delete"
              + " the files that it does not list. Give it on each machine.")
  private boolean acceptCatalog;

  /**
   * Saves memory: an idle executor takes 250 MB and a driver more, and shared ones let 600 nodes
   * fit a host of 128 GB. It is off because one lost process then stops several pods, jobs cannot
   * be kept apart, and spills escape the nodes' disk budgets. A host that has no room for an
   * executor for each node shares them anyway, so turn it on only to test that arrangement on a
   * smaller pool. See "Crews" in journal/pods.md.
   */
  @Option(
      names = "--share-executors",
      description =
          "Let the nodes of a new pool share executors, even if this host has room for one each.")
  private boolean shareExecutors;

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalPool local = main.pool();
    SecretRotation.requireNoneUnfinished(local.dir());
    local.requireOriginal();
    checkRequest(local);
    boolean opened = openLink(local);
    try {
      local.door().open();
      return super.call();
    } finally {
      if (opened && !local.hasRunningNodes()) {
        local.stop();
        if (!local.exists()) {
          local.link().forgetRate();
        }
      }
    }
  }

  @Override
  public int run(LocalPool local) throws IOException, InterruptedException {
    try (var lock = local.lock();
        var progress = new Progress()) {
      boolean isNew = !local.exists();
      PoolSpec spec = isNew ? create(local, request().orElseThrow()) : local.spec();
      PoolSpec.upgrade(local.dir());
      shareExecutors(local, isNew, progress);
      try (var override = forceQuorum ? local.forceQuorum(progress::print) : null;
          var permission = acceptCatalog ? local.acceptCatalog(progress::print) : null) {
        // Before the nodes, whose driver resumes unfinished jobs at once.
        if (asksForMetastore() || new LocalMetastore(local.dir()).exists()) {
          new MetastoreProcess(local.dir()).ensureRunning();
        }
        Startup startup =
            isNew
                ? Startup.ofNewNodes(local, spec.nodes(), progress)
                : Startup.ofExistingPool(local, progress);
        int started = startup.run();
        if (!local.hasMulticast()) {
          progress.print(PoolStatus.NO_MULTICAST);
        }
        PoolSpec latest = isNew ? spec : withKeepersSpread(local, progress);
        RackLoss.warning(latest).ifPresent(progress::print);
        KeeperLoss.of(latest).map(KeeperLoss::toText).ifPresent(progress::print);
        progress.print(
            "The pool in %s is ready: %d nodes, %d of them started now."
                .formatted(local.dir(), spec.nodes().size(), started));
        local.dashboards().stream()
            .findFirst()
            .map(PoolStatus::whereToLook)
            .ifPresent(progress::print);
        return ExitCode.OK;
      } catch (UserError failure) {
        if (!local.hasRunningNodes()) {
          new MetastoreProcess(local.dir()).stop();
        }
        if (isNew) {
          local.discard();
        }
        throw failure;
      }
    }
  }

  /**
   * An earlier release, or a change while other hosts were down, may have left the pool with too
   * few keepers, or with most of them on one host. They can change only while all of them are up.
   */
  private static PoolSpec withKeepersSpread(LocalPool local, Progress progress)
      throws InterruptedException {
    PoolSpec known = PoolSpec.read(local.dir());
    if (KeeperLoss.of(known).isEmpty()) {
      return known;
    }
    try (Pool pool = Pool.connect(local.dir())) {
      if (pool.membership().live().containsAll(pool.specStore().fresh().keepers())) {
        new RackChange(pool, progress).spreadZooKeeper();
      }
      return pool.spec();
    }
  }

  private Optional<PoolRequest> request() {
    if (nodes != null && poolFile != null) {
      throw new UserError("give --nodes or --pool, not both.");
    }
    if (racks != null && nodes == null) {
      throw new UserError("--racks goes with --nodes. A pool file gives each node its rack.");
    }
    Optional<PoolRequest> described =
        nodes != null
            ? Optional.of(nodes.on(StandardNodes.hostMemoryBytes()))
            : Optional.ofNullable(poolFile).map(PoolFile::read);
    return described
        .map(request -> racks == null ? request : request.inRacks(racks))
        .map(pods::applyTo);
  }

  private boolean asksForMetastore() {
    return PoolFile.isLocalMetastore(metastore)
        || poolFile != null && PoolFile.asksForLocalMetastore(poolFile);
  }

  private void checkRequest(LocalPool local) {
    Optional<PoolRequest> request = request();
    if (asksForMetastore() && local.exists() && !new LocalMetastore(local.dir()).exists()) {
      throw new UserError(
          "the pool in %s has no metastore, and one would change what its jobs' table names mean. Name a new folder with --dir."
              .formatted(local.dir()));
    }
    if (metastore != null && poolFile != null) {
      throw new UserError("--metastore goes with --nodes. A pool file has its own key for that.");
    }
    if (!local.exists() && request.isEmpty()) {
      throw new UserError(
          "there is no pool in "
              + local.dir()
              + " yet. Say which nodes it has, such as --nodes 2,4,1.");
    }
    if (local.exists() && request.isPresent() && !request.get().isMetBy(local.spec())) {
      throw new UserError(
          "the pool in "
              + local.dir()
              + " has other nodes or pods. Restart it with `carpool up` alone, or name a new folder with --dir.");
    }
    if (local.exists() && poolFile != null) {
      Optional<String> node =
          request.orElseThrow().nodeWithOtherDataDirs(local.spec(), local.dir());
      if (node.isPresent()) {
        throw new UserError(
            "node %1$s has other data folders than the file lists. Start the pool with `carpool up` alone, and change them with `carpool disks %1$s --add DIR`."
                .formatted(node.get()));
      }
    }
    if (local.exists()
        && (poolFile != null || racks != null)
        && !request.orElseThrow().racksFor(local.spec()).equals(local.spec().racksByNode())) {
      throw new UserError(
          "the nodes of the pool in %s have other racks than these. Start it with `carpool up` alone, and then run `carpool racks --pool FILE`."
              .formatted(local.dir()));
    }
  }

  /** Opens the link that was asked for, now or earlier, and returns whether that was needed. */
  private boolean openLink(LocalPool local) throws IOException, InterruptedException {
    ShapedLink link = local.link();
    Optional<LinkRate> earlier = link.rate();
    Optional<LinkRate> wanted = Optional.ofNullable(rate).or(() -> earlier);
    if (wanted.isEmpty() || wanted.equals(earlier) && link.isOpen()) {
      return false;
    }
    if (!wanted.equals(earlier) && local.hasRunningNodes()) {
      throw new UserError("the link of a running pool cannot change. Run `carpool down` first.");
    }
    local.stop(); // Nodes that outlived their link's anchor are where no command can reach them.
    link.open(wanted.get());
    return true;
  }

  private void shareExecutors(LocalPool local, boolean isNew, Progress progress) {
    SharedExecutors crews = SharedExecutors.onThisHost(local.spec());
    if (isNew && crews.arePossible() && (shareExecutors || crews.areNeeded())) {
      SharedExecutor.write(local.dir(), crews.plan(local.dir()));
    }
    if (!local.crews().isEmpty()) {
      String why = crews.areNeeded() ? ", as this host is too small for an executor a node" : "";
      progress.print(
          "Nodes share executors and drivers, %d of each%s.".formatted(local.crews().size(), why));
    }
    if (crews.areNeeded() && !crews.fit()) {
      progress.print(
          "This host has too little memory for so many nodes: large jobs may exhaust it.");
    }
  }
}
