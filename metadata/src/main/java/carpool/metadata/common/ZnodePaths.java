package carpool.metadata.common;

import carpool.metadata.catalog.Lease;
import carpool.metadata.catalog.ShardedLoads;
import carpool.metadata.catalog.Table;
import carpool.metadata.client.CatalogIdentity;
import carpool.metadata.jobs.Night;
import carpool.metadata.journal.Attempt;
import carpool.metadata.journal.CrashMarkers;
import carpool.metadata.journal.History;
import carpool.metadata.journal.JobLogs;
import carpool.metadata.membership.DriverAddress;
import carpool.metadata.membership.HealthReport;
import carpool.metadata.membership.PoolSpecStore;
import carpool.metadata.membership.StandIns;
import carpool.metadata.spec.PoolSpec;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The tree in ZooKeeper. Paths are relative to the pool's root, and two levels deep. */
public final class ZnodePaths {
  /** By table: a {@link Table}. */
  public static final String TABLES = "/tables";

  /** By table: its indexes, and the demands of the last days. */
  public static final String INDEXES = "/indexes";

  /** By family: see {@link carpool.metadata.index.RunGenerations}. */
  public static final String RUN_GENERATIONS = "/run-generations";

  /** By a random id: a {@link TableSnapshot}. */
  public static final String SNAPSHOTS = "/snapshots";

  /** By table: its unfinished loads. See {@link ShardedLoads}. */
  public static final String SHARDED_LOADS = "/sharded-loads";

  /** By load and index: a {@link Table} of one stored shard. */
  public static final String SHARDS = "/shards";

  /** By a lake's table: a {@link carpool.metadata.catalog.LakeUse}. */
  public static final String LAKE_USES = "/lake-uses";

  /** By login: see {@link carpool.metadata.login.TokenStore}. */
  public static final String TOKENS = "/tokens";

  /** By job: the three documents of {@link JobStore}. */
  public static final String JOBS = "/jobs";

  public static final String TEXTS = "/texts";
  public static final String OUTPUTS = "/outputs";

  /** A {@link JobTag} for each job. */
  public static final String TAGS = "/tags";

  /** By id: a {@link Night}. */
  public static final String NIGHTS = "/nights";

  /** By night: what {@link History} keeps of its jobs. */
  public static final String REPLACED = "/replaced";

  /** By job: an {@link carpool.metadata.jobs.EarlierRun.Log}. */
  public static final String EARLIER_RUNS = "/earlier-runs";

  /** By run id: see {@link carpool.metadata.journal.RunDates}. */
  public static final String RUN_DATES = "/run-dates";

  /** By run id: the times of its nights that {@link History} no longer keeps. */
  public static final String FORGOTTEN_NIGHTS = "/forgotten-nights";

  /** By run id: the programs whose runs under it are no longer in {@link #EARLIER_RUNS}. */
  public static final String FORGOTTEN_RUNS = "/forgotten-runs";

  /** By job: see {@link JobLogs}. */
  public static final String LOGS = "/logs";

  /** By pod: see {@link CrashMarkers}. */
  public static final String MARKS = "/marks";

  /** By key: what {@link Attempt#decide} keeps. */
  public static final String DECIDED = "/decided";

  /** By pod: the epoch of its attempt, and its {@link DriverAddress}. */
  public static final String EPOCHS = "/epochs";

  public static final String DRIVERS = "/drivers";

  /** By job: see {@link carpool.metadata.membership.ConnectPorts}. */
  public static final String CONNECT_PORTS = "/connect-ports";

  /** By pod: its last driver's {@link HealthReport}. */
  public static final String HEALTH = "/health";

  /** By pod: who was last elected, and an ephemeral node while it lives. */
  public static final String TERMS = "/terms";

  public static final String LEADERS = "/leaders";

  /** By node: ephemeral. */
  public static final String LIVE = "/live";

  /** By node: ephemeral, while a command is about to restart it. */
  public static final String CORDONED = "/cordoned";

  /** By pod and epoch: ephemeral, while that attempt's driver takes jobs. */
  public static final String DRIVING = "/driving";

  /** By id: ephemeral. See {@link Lease}. */
  public static final String LEASES = "/leases";

  /** By night and client: ephemeral. See {@link Claims}. */
  public static final String CLAIMS = "/claims";

  /** See {@link Staging}. */
  public static final String PARTS = "/parts";

  public static final String STAGED = "/staged";

  /** See {@link Writer}. */
  public static final String RECEIPTS = "/receipts-7";

  /** Where releases up to 0.4.0 kept the {@link #RECEIPTS}. Nothing can be created there now. */
  public static final String EARLIER_RECEIPTS = "/receipts";

  /** The same for 0.5.0. */
  public static final String RECEIPTS_OF_FORMAT_5 = "/write-receipts";

  /** The same for 0.6.0. */
  public static final String RECEIPTS_OF_FORMAT_6 = "/receipts-6";

  private static final String LAST = "/last";

  /** The id of the night that was submitted last. */
  public static final String LAST_NIGHT = LAST + "/night";

  /** See {@link carpool.metadata.membership.PendingRestart}. */
  public static final String PENDING_RESTART = LAST + "/restart";

  /** See {@code CatalogAcceptance}. */
  public static final String ACCEPTANCE = LAST + "/acceptance";

  /** The link's rate, as a driver last gauged it. */
  public static final String LAST_LINK = LAST + "/link";

  /** The ids of the nights in the {@link History}. */
  public static final String KEPT_NIGHTS = LAST + "/nights";

  /**
   * The {@link PoolSpec}, once it has changed, and a notice for earlier builds: see {@link
   * PoolSpecStore}.
   */
  public static final String LINEUP = LAST + "/lineup";

  /** The {@link carpool.metadata.catalog.Databases}. */
  public static final String DATABASES = LAST + "/databases";

  /** The pool's queues. */
  public static final String QUEUES = LAST + "/queues";

  /** The catalog's id and its pool's: see {@link CatalogIdentity}. */
  public static final String IDENTITY = LAST + "/catalog";

  /** A number: see {@link carpool.metadata.client.CatalogFormat}. */
  public static final String FORMAT = LAST + "/format";

  /** Where releases 0.3.0 and 0.4.0 kept the {@link #IDENTITY}. It now holds a notice for them. */
  public static final String EARLIER_IDENTITY = LAST + "/identity";

  /** The nodes of releases 0.1.0 and 0.2.0 cannot parse this tag, and so do not start. */
  public static final String NOTICE_TAG = TAGS + "/this-pool-has-been-upgraded";

  /** By node: see {@link CatalogIdentity}. */
  public static final String STAMPS = "/stamps";

  /** By node: see {@link StandIns}. */
  public static final String STAND_INS = "/stand-ins";

  public static final List<String> FOLDERS =
      List.of(
          TABLES,
          JOBS,
          TEXTS,
          OUTPUTS,
          TAGS,
          NIGHTS,
          DECIDED,
          EPOCHS,
          DRIVERS,
          CONNECT_PORTS,
          TERMS,
          LEADERS,
          LIVE,
          CORDONED,
          DRIVING,
          PARTS,
          STAGED,
          RECEIPTS,
          LEASES,
          LAST,
          REPLACED,
          EARLIER_RUNS,
          RUN_DATES,
          FORGOTTEN_NIGHTS,
          FORGOTTEN_RUNS,
          LOGS,
          MARKS,
          CLAIMS,
          STAND_INS,
          SNAPSHOTS,
          LAKE_USES,
          TOKENS,
          HEALTH,
          SHARDED_LOADS,
          SHARDS,
          INDEXES,
          RUN_GENERATIONS,
          STAMPS);

  private ZnodePaths() {}

  /** Any name is safe: it is escaped. */
  public static String of(String folder, String name) {
    if (name.isEmpty()) {
      throw new IllegalArgumentException("an empty name in " + folder);
    }
    return folder + "/" + URLEncoder.encode(name, StandardCharsets.UTF_8).replace(".", "%2E");
  }

  public static String of(String folder, int number) {
    return folder + "/" + number;
  }

  public static String folderOf(String path) {
    return path.substring(0, path.lastIndexOf('/'));
  }

  public static String nameOf(String path) {
    return URLDecoder.decode(path.substring(path.lastIndexOf('/') + 1), StandardCharsets.UTF_8);
  }
}
