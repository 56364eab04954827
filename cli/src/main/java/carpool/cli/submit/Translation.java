package carpool.cli.submit;

import carpool.cli.command.Location;
import carpool.cli.job.Keytab;
import carpool.cli.night.NightOrder;
import carpool.link.Digest;
import carpool.link.PoolSecret;
import carpool.metadata.common.Json;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.ApplicationSpec.Form;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.RestartOptions;
import carpool.metadata.jobs.SparkSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a command line of spark-submit or spark-sql asks of the pool. Each setting is honoured,
 * refused, or ignored with a warning. See journal/spark-submit.md.
 */
public final class Translation {
  public static final String RUN_ID = "spark.carpool.runId";
  public static final String RESTARTABLE = "spark.carpool.restartable";
  public static final String FORGET_WRITES = "spark.carpool.forgetWrites";

  private static final String ATTEMPT_VARIABLES = "spark.carpool.attemptVariables";
  private static final String MAX_ATTEMPTS = "spark.yarn.maxAppAttempts";
  private static final String PYTHON = "PYSPARK_PYTHON";
  private static final String DRIVER_PYTHON = "PYSPARK_DRIVER_PYTHON";
  private static final String DRIVER_MEMORY = "spark.driver.memory";
  private static final String ZONE_FLAG = "-Duser.timezone=";
  private static final Pattern WORD = Pattern.compile("(?:'[^']*'|\"[^\"]*\"|\\S)+");
  private static final List<String> OTHER_USERS =
      List.of("HADOOP_USER_NAME", "HADOOP_PROXY_USER", "HADOOP_TOKEN_FILE_LOCATION");

  private final SparkArguments given;

  /** A setting leaves this once it has been dealt with. The rest are the job's. */
  private final Map<String, String> settings;

  private final Set<String> ignored = new TreeSet<>();
  private final Map<String, Set<String>> refusedByReason = new LinkedHashMap<>();
  private final Map<String, String> variables = new TreeMap<>();
  private final Map<String, String> inherited = new TreeMap<>();
  private boolean hasTwoZones;
  private List<String> withheld = List.of();
  private List<String> leftOut = List.of();
  private final Set<String> files = new LinkedHashSet<>();
  private final List<String> archives;
  private final Map<String, String> packageSettings;
  private final SqlOptions sql;
  private final Form form;
  private final boolean isCluster;
  private final boolean isAttended;
  private final boolean waits;
  private final boolean isRestartable;
  private final boolean forgetsWrites;
  private final String runId;
  private final String queue;
  private final int priority;
  private final String python;
  private final Optional<Keytab> keytab;
  private final AttemptVariables attemptVariables;

  /**
   * @param zone the submitter's
   * @throws UserError with all that is refused
   */
  public Translation(SparkArguments given, ZoneId zone) throws IOException {
    this.given = given;
    settings = given.settings();
    sql = given.isSql() ? SqlOptions.parse(given.rest()) : null;
    if (sql != null) {
      settings.putAll(sql.settings());
      takeHeader();
    }
    refuseOptions();
    form = formOfProgram();

    String mode = take("spark.submit.deployMode").orElse("client");
    if (!mode.matches("client|cluster")) {
      refuse("spark.submit.deployMode", "it must be client or cluster");
    }
    isCluster = mode.equals("cluster");
    // Airflow kills a task in cluster mode through YARN, which knows nothing of this job.
    boolean isAirflowTask = given.variable("AIRFLOW_CTX_TASK_ID").isPresent();
    isAttended = !isCluster || isAirflowTask;
    waits = takeFlag("spark.yarn.submit.waitAppCompletion", true) || !isCluster;
    if (!waits && isAirflowTask) {
      refuse(
          "spark.yarn.submit.waitAppCompletion",
          "Airflow cannot follow the job through YARN. Use client mode, or turn off the operator's"
              + " yarn_track_via_rm_api and durable");
    }
    runId = take(RUN_ID).orElse(null);
    queue = take("spark.yarn.queue").orElse(null);
    priority = takePriority();
    boolean hasOneAttempt = settings.getOrDefault(MAX_ATTEMPTS, "").strip().equals("1");
    isRestartable =
        takeFlag(RESTARTABLE, false) | takeFlag("spark.driver.supervise", false) & !hasOneAttempt;
    forgetsWrites = takeFlag(FORGET_WRITES, false);

    files.addAll(takeLists("spark.jars spark.yarn.dist.jars"));
    files.addAll(takeLists("spark.submit.pyFiles spark.yarn.dist.pyFiles"));
    files.addAll(takeLists("spark.files spark.yarn.dist.files"));
    archives = takeLists("spark.archives spark.yarn.dist.archives");
    packageSettings = takeAll("spark.jars.");
    takeClassPaths();
    keytab = takeKerberos();
    variables.putAll(takeAll("spark.kubernetes.driverEnv."));
    variables.putAll(takeAll("spark.yarn.appMasterEnv."));
    python = takePython();
    if (form == Form.PYTHON && variables.remove("PYTHONPATH") != null) {
      ignored.add("the driver's PYTHONPATH (ship modules with --py-files)");
    }
    takeTimeZone(zone);
    inheritVariables();
    attemptVariables = new AttemptVariables(takeLists(ATTEMPT_VARIABLES));
    identifyByVariables();
    settings.computeIfPresent(
        DRIVER_MEMORY, (key, size) -> size.matches("\\d+") ? size + "m" : size);
    List.copyOf(settings.keySet()).forEach(this::classify);
    requireNothingRefused();
  }

  /** YARN's priorities have no fixed range, so one beyond ours counts as our highest. */
  private int takePriority() {
    String text = take("spark.yarn.priority").orElse("0").strip();
    if (!text.matches("-?\\d{1,9}")) {
      refuse("spark.yarn.priority", "it must be a whole number");
      return 0;
    }
    int highest = Night.HIGHEST_PRIORITY;
    return Math.max(-highest, Math.min(highest, Integer.parseInt(text)));
  }

  /** Puts the night in the queue, and gives it the priority, that the command asked for. */
  public NightOrder queued(NightOrder order) {
    return order.inQueue(queue).raisedBy(priority);
  }

  /** Spark's own setting for a header is the one that reaches a script's session. */
  private void takeHeader() {
    if (takeFlag("spark.hadoop.hive.cli.print.header", false)
        | takeFlag("spark.hive.cli.print.header", false)) {
      settings.put("spark.sql.cli.print.header", "true");
    }
  }

  /**
   * The pool tells a retry from a changed program by its settings, not its variables. So those
   * leave a digest among them. Without a run id nothing is compared.
   */
  private void identifyByVariables() {
    Map<String, String> lasting = attemptVariables.removedFrom(variables);
    lasting.putAll(attemptVariables.removedFrom(inherited));
    if (hasTwoZones) { // The settings have only that of the JVMs.
      lasting.put("TZ", variables.get("TZ"));
    }
    if (runId != null && !lasting.isEmpty()) {
      settings.put(SparkSettings.VARIABLES_DIGEST, Digest.of(Json.toBytes(lasting)).hex());
    }
  }

  /** See {@link ApplicationSpec#inherited}. */
  Map<String, String> hintsOfInherited(PoolSecret secret) {
    Map<String, String> hints = new TreeMap<>();
    inherited.keySet().forEach(name -> hints.put(name, ""));
    if (runId != null) {
      hints.putAll(hintsOf(inherited, secret));
    }
    return hints;
  }

  /** For those that last. Two bytes of a keyed digest are too few to confirm a guessed password. */
  private Map<String, String> hintsOf(Map<String, String> values, PoolSecret secret) {
    Map<String, String> hints = attemptVariables.removedFrom(values);
    hints.replaceAll(
        (name, value) ->
            HexFormat.of().formatHex(secret.derive("variable " + name + "=" + value), 0, 2));
    return hints;
  }

  /** Names the variables that keep this command from being a retry of that job, if any do. */
  public Optional<String> changedVariablesSince(Job earlier, PoolSecret secret) {
    ApplicationSpec spec = ApplicationSpec.of(earlier);
    Map<String, String> then = hintsOf(spec.environment(), secret);
    then.putAll(attemptVariables.removedFrom(spec.inherited()));
    then.values().removeIf(String::isEmpty);
    Map<String, String> now = hintsOf(variables, secret);
    now.putAll(hintsOf(inherited, secret));
    String names =
        Stream.concat(then.keySet().stream(), now.keySet().stream())
            .filter(name -> !Objects.equals(then.get(name), now.get(name)))
            .distinct()
            .sorted()
            .collect(Collectors.joining(","));
    return Optional.of(
            ("These variables differ from the earlier attempt's: %s. If they differ for every try, and"
                    + " change no result, give all tries of later runs --conf %s=%1$s.")
                .formatted(names, ATTEMPT_VARIABLES))
        .filter(any -> !names.isEmpty());
  }

  /** Spark still takes these settings under their names of YARN's time. */
  private Optional<Keytab> takeKerberos() {
    firstOf(take("spark.yarn.access.hadoopFileSystems"), take("spark.yarn.access.namenodes"))
        .ifPresent(it -> settings.putIfAbsent("spark.kerberos.access.hadoopFileSystems", it));
    return Keytab.of(
        firstOf(take("spark.kerberos.principal"), take("spark.yarn.principal")).orElse(null),
        firstOf(take("spark.kerberos.keytab"), take("spark.yarn.keytab")).orElse(null));
  }

  private void refuseOptions() {
    given.option("--proxy-user").ifPresent(any -> refuse("--proxy-user", SettingRules.POOLS_USER));
    if (given.option("--kill").or(() -> given.option("--status")).isPresent()) {
      throw new UserError(
          "in place of --kill and --status, use `carpool cancel` and `carpool report`.");
    }
  }

  private Form formOfProgram() {
    if (sql != null) {
      return Form.SQL;
    }
    if (given.rest().isEmpty()) {
      throw new UserError("Missing application resource. Name a Python script or a jar.");
    }
    if (!program().matches(".*\\.(py|jar)")) {
      refuse(program(), "the pool runs only Python scripts and jars, named .py and .jar");
    }
    return program().endsWith(".py") ? Form.PYTHON : Form.JAR;
  }

  /** A jar on a class path is shipped. The pool's own classes come before it. */
  private void takeClassPaths() {
    for (String key : List.of("spark.driver.extraClassPath", "spark.executor.extraClassPath")) {
      for (String entry : split(take(key).orElse(""), ":")) {
        String name = entry.replaceFirst(".*/", "");
        if (files.stream().anyMatch(file -> file.matches("(.*[/#])?\\Q" + name + "\\E"))) {
          continue;
        }
        if (name.equals("*") && Files.isDirectory(Path.of(entry).toAbsolutePath().getParent())) {
          files.add(entry + ".jar");
        } else if (name.endsWith(".jar") && Files.isRegularFile(Path.of(entry))) {
          files.add(entry);
        } else {
          refuse(
              key,
              entry
                  + " is not a jar on this machine. Ship jars with --jars, and settings with --files");
        }
      }
    }
  }

  /** One interpreter runs the main program and its functions, since both run on the nodes. */
  private String takePython() {
    Optional<String> forWorkers =
        firstOf(
            take("spark.pyspark.python"),
            Optional.ofNullable(variables.remove(PYTHON)),
            given.variable(PYTHON),
            take("spark.executorEnv." + PYTHON));
    Optional<String> forDriver =
        firstOf(
            take("spark.pyspark.driver.python"),
            Optional.ofNullable(variables.remove(DRIVER_PYTHON)),
            given.variable(DRIVER_PYTHON));
    if (form == Form.PYTHON
        && forWorkers.isPresent()
        && forDriver.isPresent()
        && !forDriver.equals(forWorkers)) {
      ignored.add("the driver's own Python");
    }
    return firstOf(forWorkers, forDriver).orElse("python3");
  }

  private void takeTimeZone(ZoneId submitters) {
    Optional<String> ofProcess = Optional.ofNullable(variables.remove("TZ"));
    Optional<String> ofDriver = ofProcess;
    Optional<String> ofExecutors = Optional.empty();
    for (String kind : List.of("defaultJavaOptions", "extraJavaOptions")) {
      ofDriver = firstOf(takeZoneFlag("spark.driver." + kind), ofDriver);
      ofExecutors = firstOf(takeZoneFlag("spark.executor." + kind), ofExecutors);
    }
    try {
      ZoneId zone = ofDriver.map(id -> ZoneId.of(id, ZoneId.SHORT_IDS)).orElse(submitters);
      ZoneId inJvms = ofExecutors.map(id -> ZoneId.of(id, ZoneId.SHORT_IDS)).orElse(zone);
      if (!inJvms.getRules().equals(zone.getRules())) {
        refuse(
            ZONE_FLAG + inJvms, "the executors must have the driver's time zone, which is " + zone);
      }
      if (form != Form.SQL) {
        // As in Spark, the flag reaches only the JVMs, and neither Python nor other commands.
        ZoneId own = ofProcess.map(id -> ZoneId.of(id, ZoneId.SHORT_IDS)).orElse(submitters);
        variables.put("TZ", own.getId());
        hasTwoZones = !own.getRules().equals(zone.getRules());
      }
      // Left unset for UTC, so that the job shares its cached tables with those of `carpool run`.
      if (!zone.normalized().equals(ZoneOffset.UTC)) {
        if (form != Form.JAR) { // A jar's session takes the zone of its JVM, which it may change.
          settings.putIfAbsent(SparkSettings.TIME_ZONE, zone.getId());
        }
        settings.put(SparkSettings.JVM_TIME_ZONE, zone.getId());
      }
    } catch (DateTimeException e) {
      refuse("the time zone", e.getMessage());
    }
  }

  /** Deals with all flags of that setting. */
  private Optional<String> takeZoneFlag(String key) {
    Optional<String> zone = Optional.empty();
    String flags = take(key).orElse("").replaceAll("(--add-(opens|exports))\\s+", "$1=");
    for (MatchResult word : WORD.matcher(flags).results().toList()) {
      String flag = word.group().replaceAll("['\"]", "");
      if (flag.startsWith(ZONE_FLAG)) {
        zone = Optional.of(flag.substring(ZONE_FLAG.length()));
      } else if (SettingRules.isHarmlessFlag(flag)) {
        ignored.add(given.shown(key));
      } else {
        // The value may be a password.
        refuse(
            given.shown(key) + " " + flag.replaceFirst("=.*", ""),
            "the pool starts its JVMs itself. Pass the value with --conf, or have the operator add"
                + " it to CARPOOL_APPLICATION_OPTS and CARPOOL_EXECUTOR_OPTS");
      }
    }
    return zone;
  }

  private void inheritVariables() {
    for (String name : OTHER_USERS) {
      firstOf(
              Optional.ofNullable(variables.remove(name)),
              take("spark.executorEnv." + name),
              given.variable(name))
          .filter(user -> !user.equals(System.getProperty("user.name")))
          .ifPresent(any -> refuse("$" + name, SettingRules.POOLS_USER));
    }
    if (!isCluster && form != Form.SQL) {
      var ofShell = InheritedVariables.of(given.environment());
      withheld = ofShell.withheld().stream().filter(it -> !variables.containsKey(it)).toList();
      leftOut = ofShell.leftOut().stream().filter(it -> !variables.containsKey(it)).toList();
      inherited.putAll(ofShell.passed());
      inherited.keySet().removeAll(variables.keySet());
    }
  }

  private void classify(String key) {
    SparkSettings.Rule rule = SparkSettings.ruleFor(key);
    boolean isForPython = rule.scope() == SparkSettings.Scope.PYTHON_SCRIPTS;
    boolean isUnused =
        isForPython && form != Form.PYTHON && key.matches("spark\\.(python\\.|executorEnv\\.PY).*");
    if (isUnused || SettingRules.isIgnored(key, settings.get(key))) {
      ignored.add(given.shown(key));
      settings.remove(key);
    } else if (SettingRules.whyRefused(key).isPresent()) {
      refuse(key, SettingRules.whyRefused(key).get());
    } else if (rule.scope() == SparkSettings.Scope.UNSUPPORTED
        || isForPython && form != Form.PYTHON) {
      refuse(key, rule.reason());
    }
  }

  private void refuse(String key, String reason) {
    refusedByReason.computeIfAbsent(reason, any -> new TreeSet<>()).add(given.shown(key));
  }

  private void requireNothingRefused() {
    if (!refusedByReason.isEmpty()) {
      throw new UserError(
          refusedByReason.entrySet().stream()
              .map(it -> "\n  %s: %s.".formatted(String.join(", ", it.getValue()), it.getKey()))
              .collect(
                  Collectors.joining(
                      "", "nothing was submitted, because these cannot take effect:", "")));
    }
  }

  private Optional<String> take(String key) {
    return Optional.ofNullable(settings.remove(key));
  }

  private boolean takeFlag(String key, boolean otherwise) {
    String value = take(key).orElse(Boolean.toString(otherwise)).strip();
    if (!value.matches("(?i)true|false")) {
      refuse(key, "it must be true or false");
    }
    return Boolean.parseBoolean(value);
  }

  private List<String> takeLists(String keys) {
    return split(keys, " ").stream()
        .flatMap(key -> split(take(key).orElse(""), ",").stream())
        .toList();
  }

  /** By the rest of their keys. */
  private Map<String, String> takeAll(String start) {
    Map<String, String> taken = new TreeMap<>();
    for (String key : settings.keySet().stream().filter(it -> it.startsWith(start)).toList()) {
      taken.put(key.substring(start.length()), settings.remove(key));
    }
    return taken;
  }

  private static List<String> split(String list, String separator) {
    return Stream.of(list.split(separator)).map(String::strip).filter(it -> !it.isEmpty()).toList();
  }

  @SafeVarargs
  private static Optional<String> firstOf(Optional<String>... choices) {
    for (Optional<String> choice : choices) {
      if (choice.isPresent()) {
        return choice;
      }
    }
    return Optional.empty();
  }

  /** One line, if anything is ignored, left out or withheld. */
  public Optional<String> warning() {
    List<String> sentences = new ArrayList<>();
    if (!ignored.isEmpty()) {
      sentences.add(
          "The pool sizes and tunes jobs itself, and ignores " + String.join(", ", ignored) + ".");
    }
    if (!leftOut.isEmpty()) {
      sentences.add(
          "The program does not get these variables of this machine: "
              + String.join(", ", leftOut)
              + (leftOut.contains("PYTHONPATH") ? ". Ship modules with --py-files." : "."));
    }
    if (!withheld.isEmpty()) {
      sentences.add(
          "Variables that look secret stay here, unless spark.yarn.appMasterEnv.NAME passes them: "
              + String.join(", ", withheld)
              + ".");
    }
    return sentences.isEmpty()
        ? Optional.empty()
        : Optional.of("warning: " + String.join(" ", sentences));
  }

  SparkArguments given() {
    return given;
  }

  Form form() {
    return form;
  }

  /** Null unless it is spark-sql. */
  SqlOptions sql() {
    return sql;
  }

  /** As it was named: a path or a URI. */
  String program() {
    return given.rest().get(0);
  }

  /** The program's path, if that is a local one and has no file. */
  public Optional<Path> missingProgram() {
    return sql != null
        ? Optional.empty()
        : Location.onThisMachine(program()).filter(path -> !Files.exists(path));
  }

  Map<String, String> settings() {
    return settings;
  }

  /** Those that the command line names, which are stored with the job. */
  Map<String, String> variables() {
    return variables;
  }

  /** Those of this shell, which are not stored. */
  public Map<String, String> inheritedVariables() {
    return inherited;
  }

  /** Jars, modules and files, each as Spark names them: a path, a pattern or a URI, and #NAME. */
  List<String> files() {
    return List.copyOf(files);
  }

  List<String> archives() {
    return archives;
  }

  /** Those under spark.jars, by the rest of their keys. */
  Map<String, String> packageSettings() {
    return packageSettings;
  }

  String python() {
    return python;
  }

  public Optional<Keytab> keytab() {
    return keytab;
  }

  public boolean isCluster() {
    return isCluster;
  }

  /** Whether the job ends with the command. */
  public boolean isAttended() {
    return isAttended;
  }

  /** Whether the pool starts the job again after a fault, once it has begun. */
  public boolean mayStartAgain() {
    return form == Form.SQL || isRestartable;
  }

  public boolean waits() {
    return waits;
  }

  /** Null if none was given. */
  public String runId() {
    return runId;
  }

  public RestartOptions restartsOf(String job) {
    return new RestartOptions(isRestartable ? Set.of(job) : Set.of(), forgetsWrites);
  }
}
