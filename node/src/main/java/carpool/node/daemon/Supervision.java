package carpool.node.daemon;

import carpool.link.CallServer;
import carpool.link.Threads;
import carpool.metadata.Pool;
import carpool.metadata.common.UnavailableException;
import carpool.metadata.journal.CrashMarkers;
import carpool.metadata.membership.DriverAddress;
import carpool.metadata.membership.HealthReport;
import carpool.metadata.membership.Membership;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.SharedExecutor;
import carpool.metadata.spec.SparkSite;
import carpool.node.process.Child;
import carpool.node.process.ExecutorFiles;
import carpool.node.process.ExecutorOrders;
import carpool.node.process.Jvm;
import carpool.node.process.LogFile;
import carpool.node.program.ProgramCall;
import carpool.node.program.ProgramSupervisor;
import carpool.node.store.PeriodicTask;
import carpool.node.store.Resources;
import carpool.shuffle.worker.storage.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives the supervisors of a node or a crew a thread, a clock, and news of the pool. */
public final class Supervision implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Supervision.class);
  private static final long TICK_MILLIS = 100;
  private static final long RENEWAL_MILLIS = 1_000;
  private static final long REVIEW_MILLIS = 500;

  /** A longer tick means that this daemon was paused, and its children with it. */
  private static final long LONGEST_TICK_MILLIS = 1_000;

  private final Resources resources = new Resources();
  private final SparkSite self;
  private final DriverSupervisor driver;
  private final ExecutorSupervisor executor;
  private final ProgramExecutorSupervisor programs;
  private final ProgramSupervisor applications;
  private final Supplier<Optional<ExecutorFiles>> wantedFiles;
  private Optional<ExecutorFiles> files = Optional.empty();
  private volatile Optional<DriverAddress> published = Optional.empty();
  private volatile HealthReport health = HealthReport.NONE;
  private long lastTickNanos = System.nanoTime();

  /** Where a crew serves its pod, the node only stands for election: a leader has other duties. */
  public static AutoCloseable ofNode(Pool pool, NodeSpec self, Node node, Path poolDir, Jvm jvm) {
    Election candidacy = node.candidacy();
    if (SharedExecutor.serves(poolDir, self.pod())) {
      candidacy.stand();
      return candidacy::resign;
    }
    long delayMillis = DriverSupervisor.delayMillis(pool.spec(), self);
    Supervision supervision =
        new Supervision(
            pool, self, self.pod(), candidacy, delayMillis, node::executorFiles, poolDir, jvm);
    node.serve(ExecutorOrders.SERVICE, supervision.programs);
    node.serve(ProgramCall.SERVICE, supervision.applications);
    return supervision;
  }

  /** A crew's daemon listens only for its driver's orders about programs and their executors. */
  public static Supervision ofCrew(Pool pool, SharedExecutor crew, Path poolDir, Jvm jvm)
      throws IOException {
    ExecutorFiles files = ExecutorFiles.inFolderOf(crew);
    Folders.delete(files.folders().get(0).programsTemp());
    Folders.delete(Jvm.applicationsTemp(crew));
    int pod = crew.pods().get(0);
    Supervision supervision =
        new Supervision(
            pool, crew, pod, Election.UNOPPOSED, 0, () -> Optional.of(files), poolDir, jvm);
    Services services = new Services();
    services.addForCalls(ExecutorOrders.SERVICE, supervision.programs);
    services.addForCalls(ProgramCall.SERVICE, supervision.applications);
    supervision.resources.add(CallServer.tcp(pool.secret(), crew.socketAddress(), services));
    return supervision;
  }

  private Supervision(
      Pool pool,
      SparkSite self,
      int pod,
      Election candidacy,
      long delayMillis,
      Supplier<Optional<ExecutorFiles>> wantedFiles,
      Path poolDir,
      Jvm jvm) {
    this.wantedFiles = wantedFiles;
    this.self = self;
    LogFile driverLog = resources.add(new LogFile(self.logs().resolve("driver.log")));
    LogFile executorLog = resources.add(new LogFile(self.logs().resolve("executor.log")));
    driver =
        new DriverSupervisor(
            candidacy,
            delayMillis,
            () -> !(self instanceof NodeSpec node) || pool.spec().takesWork(node.id()),
            () -> new Child(jvm.driver(poolDir, self), Jvm.driverTemp(self), driverLog),
            (pid, strikes) -> noteDeath(pool, CrashMarkers.driver(self, pid), strikes));
    executor =
        new ExecutorSupervisor(
            url ->
                () -> {
                  ExecutorFiles its = files.orElseThrow();
                  its.clean();
                  return new Child(jvm.executor(poolDir, self, url, its), its.temp(), executorLog);
                });
    programs =
        new ProgramExecutorSupervisor(
            (url, id) -> {
              ExecutorFiles its = files.orElseThrow().ofProgram(id);
              for (Path folder : its.spillFolders()) {
                Folders.create(folder);
              }
              List<String> command = jvm.programExecutor(poolDir, self, url, its, id);
              Child child = new Child(command, its.temp().resolve(Jvm.WORK_FOLDER), executorLog);
              return new ProgramExecutor(
                  id, child, its.spillFolders(), ProgramExecutor.COMMANDS_LIMIT_MILLIS);
            });
    applications = superviseApplications(pool, poolDir, jvm);
    resources.add(driver::stop);
    resources.add(programs::killAll);
    resources.add(executor::stop);
    Membership membership = pool.membership();
    resources.add(membership.watchDriver(pod, () -> published = membership.driver(pod)));
    resources.add(membership.watchHealth(pod, () -> health = membership.health(pod)));
    resources.add(new PeriodicTask("supervision", TICK_MILLIS, this::tick));
  }

  private ProgramSupervisor superviseApplications(Pool pool, Path poolDir, Jvm jvm) {
    var supervisor =
        resources.add(
            new ProgramSupervisor(
                Jvm.applicationsTemp(self),
                ProgramSupervisor.applications(jvm, poolDir),
                self.name(),
                true,
                System::nanoTime));
    BooleanSupplier isLive =
        () ->
            !(self instanceof NodeSpec node) || pool.membership().sessionOf(node.id()).isPresent();
    resources.add(
        new PeriodicTask(
            "program-leases",
            RENEWAL_MILLIS,
            () -> supervisor.renewLeases(it -> pool.journal().under(it).isCurrent(), isLive)));
    resources.add(new PeriodicTask("programs", REVIEW_MILLIS, supervisor::review));
    return supervisor;
  }

  @Override
  public void close() {
    resources.close();
  }

  private void tick() throws IOException {
    long now = System.nanoTime();
    long elapsedMillis =
        Math.min(LONGEST_TICK_MILLIS, TimeUnit.NANOSECONDS.toMillis(now - lastTickNanos));
    lastTickNanos = now;
    driver.tick(elapsedMillis);
    published.ifPresent(it -> applications.follow(it.epoch()));
    if (self instanceof NodeSpec node) {
      executor.follow(health, node.id());
    }
    Optional<ExecutorFiles> wanted = wantedFiles.get();
    if (!wanted.equals(files)) {
      executor.stop();
      programs.killAll();
      files = wanted;
    }
    Optional<DriverAddress> usable = published.filter(driver -> files.isPresent());
    programs.tick(elapsedMillis, usable);
    executor.tick(elapsedMillis, usable);
  }

  /** It is there long before the next driver has started, unless ZooKeeper is away. */
  private static void noteDeath(Pool pool, String driver, int strikes) {
    Threads.start(
        "coroner",
        () -> {
          try {
            pool.journal().marks().noteDeath(driver, strikes);
          } catch (UnavailableException e) {
            LOG.warn("the driver's death counts against no job: {}", e.getMessage());
          }
        });
  }
}
