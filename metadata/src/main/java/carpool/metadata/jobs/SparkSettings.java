package carpool.metadata.jobs;

import carpool.metadata.common.UserError;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The list of what each Spark setting means to a job. A setting takes effect or is refused with a
 * reason. The {@code spark.sql} settings are checked one by one when the job is planned, since that
 * takes Spark itself.
 */
public final class SparkSettings {
  /** The lake's tables and paths that the pool keeps copies of, separated by commas. */
  public static final String CACHE = "spark.carpool.cache";

  /** With {@code false}, a job reads in place all that {@link #CACHE} does not list. */
  public static final String CACHE_UNLISTED = "spark.carpool.cache.unlisted";

  /** Who a program is to a lake behind Kerberos. Only the command that has logged in sets it. */
  public static final String PRINCIPAL = "spark.carpool.principal";

  public static final String APP_NAME = "spark.app.name";
  public static final String MAX_TASK_FAILURES = "spark.task.maxFailures";
  public static final String SPECULATION = "spark.speculation";

  /** Of the variables in which a retry of spark-submit must agree with its first attempt. */
  public static final String VARIABLES_DIGEST = "spark.carpool.variablesDigest";

  public static final String TIME_ZONE = "spark.sql.session.timeZone";

  /** The default time zone of a program's JVMs, which Hive's text tables and JDBC follow. */
  public static final String JVM_TIME_ZONE = "spark.carpool.jvmTimeZone";

  public static final String PARTITIONS = "spark.sql.shuffle.partitions";

  /** How the keys of the event log's settings begin. They change neither a task nor its rows. */
  public static final String EVENT_LOG = "spark.eventLog.";

  /** Which jobs a setting takes effect in. */
  public enum Scope {
    /** SQL jobs and programs, and for {@link #TIME_ZONE} and {@link #PARTITIONS} streaming jobs. */
    SQL,
    PROGRAMS,
    PYTHON_SCRIPTS,
    /** Not one of Spark's own. A program can read it, and an SQL job has it as a variable. */
    USER_DEFINED,
    /** None. It sizes or tunes a Spark cluster, and would change no row. */
    CLUSTER,
    /** None, although a job's results or its safety may depend on it. */
    UNSUPPORTED
  }

  /**
   * @param reason why the jobs outside its scope refuse the setting, and what to do instead
   */
  public record Rule(Scope scope, String reason) {}

  /** By key, or by the start of keys up to a dot. The longest match decides. */
  private static final Map<String, Rule> RULES = new HashMap<>();

  private static final Rule USER_DEFINED =
      new Rule(Scope.USER_DEFINED, "a streaming job's commands take variables from --env");

  private static final Rule NOT_SPARKS =
      new Rule(Scope.UNSUPPORTED, "the name of a setting starts with 'spark.'");

  static {
    add(
        Scope.SQL,
        "of the SQL settings a streaming job takes only " + TIME_ZONE + " and " + PARTITIONS,
        "sql");
    add(
        Scope.PROGRAMS,
        "only a Python script, a jar or a notebook server takes it",
        "app.name carpool.jvmTimeZone checkpoint.dir connect default.parallelism driver.maxResultSize driver.memory"
            + " eventLog files hadoop kerberos.access kryo kryoserializer log.level redaction serializer");
    add(
        Scope.PROGRAMS,
        "only a job that names a Hive metastore has tables to cache (see docs/lake.md)",
        "carpool.cache");
    add(
        Scope.PYTHON_SCRIPTS,
        "only a Python script takes it",
        "executorEnv python.profile python.sql python.worker.memory");
    add(
        Scope.CLUSTER,
        "all jobs share the pool's executors, which are sized by its nodes",
        "cores.max driver.cores driver.memoryOverhead driver.memoryOverheadFactor dynamicAllocation"
            + " executor.cores executor.instances executor.memory executor.memoryOverhead"
            + " executor.memoryOverheadFactor executor.pyspark.memory kubernetes local.dir master"
            + " memory submit.deployMode task.cpus yarn");
    add(
        Scope.CLUSTER,
        "Carpool has its own shuffle, cache and task scheduler",
        "blacklist broadcast buffer cleaner decommission excludeOnFailure executor.heartbeatInterval"
            + " io.compression locality network.timeout rdd.compress reducer rpc scheduler shuffle"
            + " stage storage task");
    add(Scope.PROGRAMS, "an SQL job has no Python workers", "python.worker.reuse");
    add(Scope.PROGRAMS, "an SQL job's tasks are always safe to repeat", "task.maxFailures");
    add(Scope.PROGRAMS, "the pool already makes speculative copies of SQL's tasks", "speculation");
    add(
        Scope.CLUSTER,
        "Carpool has its own rules for when a task is late",
        "speculation.efficiency speculation.interval speculation.minTaskRuntime"
            + " speculation.multiplier speculation.quantile speculation.task");
    add(
        Scope.CLUSTER,
        "the pool chooses its own addresses and ports",
        "blockManager.port driver.bindAddress driver.blockManager.port driver.host driver.port port");
    add(
        Scope.CLUSTER,
        "jobs are watched with `carpool dashboard`, `carpool report` and `carpool logs`",
        "history logConf metrics ui");
    add(
        Scope.CLUSTER,
        "the pool runs and watches its processes itself, and tunes their files and connections",
        "checkpoint.compress driver.supervise executor.failuresValidityInterval executor.logs"
            + " executor.maxNumFailures executor.metrics executor.processTreeMetrics"
            + " files.fetchTimeout files.useFetchCache log.callerContext"
            + " network.maxRemoteBlockSizeFetchToMem network.timeoutInterval"
            + " python.worker.faulthandler unsafe");
    add(Scope.CLUSTER, "it tunes Spark Streaming, which the pool does not run", "streaming");
    add(Scope.CLUSTER, "the interpreter is chosen with --python", "pyspark");
    add(
        Scope.CLUSTER,
        "the command fetches the tokens that a job needs (see docs/kerberos.md)",
        "kerberos.relogin kerberos.renewal security.credentials");
    add(
        Scope.UNSUPPORTED,
        "log in with kinit, or give --principal and --keytab (see docs/kerberos.md)",
        "carpool.principal kerberos.keytab kerberos.principal");
    add(
        Scope.UNSUPPORTED,
        "the pool downloads nothing. Fetch the jars and their dependencies, for example with"
            + " `mvn dependency:copy-dependencies`, and ship them with --jars",
        "jars.excludes jars.ivy jars.ivySettings jars.packages jars.repositories");
    add(
        Scope.UNSUPPORTED,
        "ship the files with --files, --py-files or --jars, or with `files` in a night file",
        "archives driver.extraClassPath executor.extraClassPath jars submit.pyFiles yarn.dist");
    add(
        Scope.UNSUPPORTED,
        "the pool starts the processes, so remove it. Their flags are the operator's, in CARPOOL_APPLICATION_OPTS"
            + " and CARPOOL_EXECUTOR_OPTS",
        "driver.defaultJavaOptions driver.extraJavaOptions driver.extraLibraryPath"
            + " executor.defaultJavaOptions executor.extraJavaOptions executor.extraLibraryPath"
            + " kubernetes.driverEnv yarn.appMasterEnv");
    add(
        Scope.UNSUPPORTED,
        "it is not among the settings that Carpool supports, so remove it (see"
            + " docs/spark-settings.md)",
        "acls admin api app.attempt app.id app.initial app.startTime app.submitTime appStateStore"
            + " authenticate barrier block blockManager checkpoint cores dead default deploy"
            + " diskStore driver executor extraListeners file files.fetchFailure"
            + " files.ignoreCorruptFiles files.ignoreMissingFiles files.maxPartitionBytes"
            + " files.openCostInBytes files.overwrite graphx hadoopRDD io kerberos log modify"
            + " network plugins python r rdd resources security shuffle.manager shutdown sparkr ssl"
            + " standalone submit task.resource taskMetrics test testing user.groups worker");
  }

  private SparkSettings() {}

  public static Rule ruleFor(String key) {
    for (String start = key; start.contains("."); ) {
      if (RULES.containsKey(start)) {
        return RULES.get(start);
      }
      start = start.substring(0, start.lastIndexOf('.'));
    }
    return key.startsWith("spark.") ? USER_DEFINED : NOT_SPARKS;
  }

  /** Whether the setting takes effect in that job. */
  public static boolean appliesTo(Job job, String key) {
    boolean isStreaming = job.kind().equals(Job.STREAM);
    return switch (ruleFor(key).scope()) {
      case SQL -> !isStreaming || Set.of(TIME_ZONE, PARTITIONS).contains(key);
      case USER_DEFINED -> !isStreaming;
      case PROGRAMS -> job.isProgram();
      case PYTHON_SCRIPTS ->
          job.isProgram() && ApplicationSpec.of(job).form() == ApplicationSpec.Form.PYTHON;
      case CLUSTER, UNSUPPORTED -> false;
    };
  }

  /** The job, with those of the settings that take effect in it. They replace its own. */
  public static Job applyTo(Job job, Map<String, String> settings) {
    Map<String, String> all = new TreeMap<>(job.settings());
    settings.forEach(
        (key, value) -> {
          if (appliesTo(job, key)) {
            all.put(key, value);
          }
        });
    return new Job(job.name(), job.kind(), job.text(), all, job.files(), job.needs());
  }

  public static UserError refusal(String key) {
    return refusal(key, ruleFor(key).reason());
  }

  public static UserError refusal(String key, String reason) {
    return new UserError("cannot set " + key + ": " + reason + ".");
  }

  private static void add(Scope scope, String reason, String keys) {
    for (String key : keys.split(" ")) {
      RULES.put("spark." + key, new Rule(scope, reason));
    }
  }
}
