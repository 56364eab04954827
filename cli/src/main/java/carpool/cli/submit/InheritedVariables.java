package carpool.cli.submit;

import carpool.metadata.jobs.Redactor;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * In client mode Spark's driver has the submitter's environment. Here it runs on a node, where the
 * pool's other programs could read its variables. So it gets all but the machine's and the secret
 * ones.
 *
 * @param withheld the names of those that seem to hold a password
 * @param leftOut the names of the machine's own that the program may miss
 */
record InheritedVariables(Map<String, String> passed, List<String> withheld, List<String> leftOut) {
  /**
   * These are left out in silence, so no pattern here may match a name that a user might choose.
   */
  private static final Pattern OF_THE_MACHINE =
      Pattern.compile(
          "_|PATH|HOME|USER|LOGNAME|SHELL|SHLVL|(OLD)?PWD|TE?MP(DIR)?|TZ(DIR)?|LANG(UAGE)?|HOSTNAME|MAIL"
              + "|DISPLAY|LS_COLORS|TERM|VIRTUAL_ENV|(XDG|DBUS|BASH|CONDA|MALLOC|PIP|CARPOOL)_.*"
              + "|LC_(ALL|ADDRESS|COLLATE|CTYPE|IDENTIFICATION|MEASUREMENT|MESSAGES|MONETARY|NAME"
              + "|NUMERIC|PAPER|TELEPHONE|TIME)|SSH_(AGENT_PID|AUTH_SOCK|CLIENT|CONNECTION|TTY)"
              + "|(JAVA|JDK|JRE|SCALA|SPARK|HIVE|YARN|AIRFLOW|HADOOP(_COMMON|_HDFS|_MAPRED|_YARN)?)_HOME"
              + "|(SPARK|HADOOP|HIVE|YARN)_(CONF|LOG|PID)_DIR"
              + "|HADOOP_(USER_NAME|PROXY_USER|TOKEN_FILE_LOCATION)"
              + "|SPARK_(LOCAL_(IP|HOSTNAME|DIRS)|PUBLIC_DNS|ENV_LOADED|SCALA_VERSION"
              + "|(DRIVER|EXECUTOR|WORKER|DAEMON)_(MEMORY|CORES))"
              + "|PYSPARK_(DRIVER_)?PYTHON|PYTHON(UNBUFFERED|DONTWRITEBYTECODE)"
              // Airflow's own configuration.
              + "|_?AIRFLOW__.*");

  /** These would misdirect a process on a node, and the warning names them. */
  private static final Pattern MAY_BE_MISSED =
      Pattern.compile(
          "PYTHON[A-Z0-9]+|(HADOOP_|SPARK_(DIST_)?)?CLASSPATH|(LD|PYSPARK)_.*|KRB5.*"
              + "|(?i:(https?|ftp|all|no)_proxy)|\\w+_CA_BUNDLE|SSL_CERT_(FILE|DIR)"
              + "|(_JAVA|JAVA_TOOL|JDK_JAVA)_OPTIONS|(JAVA|HADOOP(_CLIENT)?|YARN|SPARK_(JAVA|SUBMIT))_OPTS"
              + "|SPARK_(USER|REMOTE|API_MODE|TESTING|(CONNECT|EXECUTOR|YARN|AUTH|LOCAL)_.*)"
              // Airflow's connections and variables.
              + "|_?AIRFLOW_(?!CTX_).*");

  private static final Pattern SECRET_NAME =
      Pattern.compile("(?i).*(secret|passw|token|credential|auth|cookie|dsn|webhook|key(_id)?$).*");

  static InheritedVariables of(Map<String, String> environment) {
    Map<String, String> passed = new TreeMap<>(environment);
    passed.keySet().removeIf(name -> OF_THE_MACHINE.matcher(name).matches());
    List<String> leftOut =
        passed.keySet().stream().filter(MAY_BE_MISSED.asMatchPredicate()).toList();
    leftOut.forEach(passed::remove);
    List<String> withheld =
        passed.keySet().stream().filter(name -> isSecret(name, passed.get(name))).toList();
    withheld.forEach(passed::remove);
    return new InheritedVariables(passed, withheld, leftOut);
  }

  private static boolean isSecret(String name, String value) {
    return SECRET_NAME.matcher(name).matches()
        || !Redactor.ofCommand("", Map.of(name, value)).secrets().isEmpty();
  }
}
