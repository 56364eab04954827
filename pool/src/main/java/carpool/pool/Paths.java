package carpool.pool;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The tree in ZooKeeper. Paths are relative to the pool's root, and two levels deep. */
final class Paths {
  /** By table: a {@link Table}. */
  static final String TABLES = "/tables";

  /** By a random id: a {@link TableSnapshot}. */
  static final String SNAPSHOTS = "/snapshots";

  /** By table: its unfinished loads. See {@link ShardedLoads}. */
  static final String SHARDED_LOADS = "/sharded-loads";

  /** By load and index: a {@link Table} of one stored shard. */
  static final String SHARDS = "/shards";

  /** By job: the three documents of {@link JobStore}. */
  static final String JOBS = "/jobs";

  static final String TEXTS = "/texts";
  static final String OUTPUTS = "/outputs";

  /** A {@link JobTag} for each job. */
  static final String TAGS = "/tags";

  /** By id: a {@link Night}. */
  static final String NIGHTS = "/nights";

  /** By night: what {@link History} keeps of its jobs. */
  static final String REPLACED = "/replaced";

  /** By job: an {@link carpool.pool.jobs.EarlierRun.Log}. */
  static final String EARLIER_RUNS = "/earlier-runs";

  /** By job: see {@link JobLogs}. */
  static final String LOGS = "/logs";

  /** By pod: see {@link Marks}. */
  static final String MARKS = "/marks";

  /** By key: what {@link Attempt#decide} keeps. */
  static final String DECIDED = "/decided";

  /** By pod: the epoch of its attempt, and its {@link DriverAddress}. */
  static final String EPOCHS = "/epochs";

  static final String DRIVERS = "/drivers";

  /** By pod: its last driver's {@link HealthReport}. */
  static final String HEALTH = "/health";

  /** By pod: who was last elected, and an ephemeral node while it lives. */
  static final String TERMS = "/terms";

  static final String LEADERS = "/leaders";

  /** By node: ephemeral. */
  static final String LIVE = "/live";

  /** By node: ephemeral, while a command is about to restart it. */
  static final String CORDONED = "/cordoned";

  /** By pod and epoch: ephemeral, while that attempt's driver takes jobs. */
  static final String DRIVING = "/driving";

  /** By id: ephemeral. See {@link Lease}. */
  static final String LEASES = "/leases";

  /** By night and client: ephemeral. See {@link Claims}. */
  static final String CLAIMS = "/claims";

  /** See {@link Staging}. */
  static final String PARTS = "/parts";

  static final String STAGED = "/staged";

  /** See {@link Writer}. */
  static final String RECEIPTS = "/receipts";

  private static final String LAST = "/last";

  /** The id of the night that was submitted last. */
  static final String LAST_NIGHT = LAST + "/night";

  /** The link's rate, as a driver last gauged it. */
  static final String LAST_LINK = LAST + "/link";

  /** The ids of the nights in the {@link History}. */
  static final String KEPT_NIGHTS = LAST + "/nights";

  /**
   * The {@link PoolSpec}, once it has changed, and a notice for earlier builds: see {@link Lineup}.
   */
  static final String LINEUP = LAST + "/lineup";

  /** The {@link carpool.pool.catalog.Databases}. */
  static final String DATABASES = LAST + "/databases";

  /** The catalog's id and its pool's: see {@link CatalogIdentity}. */
  static final String IDENTITY = LAST + "/identity";

  /** By node: see {@link CatalogIdentity}. */
  static final String STAMPS = "/stamps";

  /** By node: see {@link StandIns}. */
  static final String STAND_INS = "/stand-ins";

  static final List<String> FOLDERS =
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
          LOGS,
          MARKS,
          CLAIMS,
          STAND_INS,
          SNAPSHOTS,
          HEALTH,
          SHARDED_LOADS,
          SHARDS,
          STAMPS);

  private Paths() {}

  /** Any name is safe: it is escaped. */
  static String of(String folder, String name) {
    if (name.isEmpty()) {
      throw new IllegalArgumentException("an empty name in " + folder);
    }
    return folder + "/" + URLEncoder.encode(name, StandardCharsets.UTF_8).replace(".", "%2E");
  }

  static String of(String folder, int number) {
    return folder + "/" + number;
  }

  static String folderOf(String path) {
    return path.substring(0, path.lastIndexOf('/'));
  }

  static String nameOf(String path) {
    return URLDecoder.decode(path.substring(path.lastIndexOf('/') + 1), StandardCharsets.UTF_8);
  }
}
