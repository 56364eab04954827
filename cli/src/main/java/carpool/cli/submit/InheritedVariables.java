package carpool.cli.submit;

import carpool.metadata.jobs.Redactor;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * In client mode Spark's driver has the submitter's environment. Here it runs on a node, and its
 * variables pass through the pool's journal. So it gets all but the machine's and the secret ones.
 *
 * @param withheld the names of those that seem to hold a password
 */
record InheritedVariables(Map<String, String> passed, List<String> withheld) {
  private static final Pattern OF_THE_MACHINE =
      Pattern.compile(
          "_|PATH|HOME|USER|LOGNAME|SHELL|SHLVL|(OLD)?PWD|TE?MP(DIR)?|TZ(DIR)?|LANG(UAGE)?|HOSTNAME|MAIL"
              + "|DISPLAY|LS_COLORS|TERM|CLASSPATH|VIRTUAL_ENV|(?i:\\w+_proxy)|\\w+_(HOME|OPTS|CA_BUNDLE)"
              + "|(LC|LD|XDG|SSH|DBUS|BASH|_?JAVA|JDK|CONDA|MALLOC|SSL|PIP|SPARK|PYSPARK|HADOOP|YARN|CARPOOL)_.*"
              + "|PYTHON.*|KRB5.*"
              // Airflow's own configuration, connections and variables.
              + "|_?AIRFLOW_(?!CTX_).*");

  private static final Pattern SECRET_NAME =
      Pattern.compile("(?i).*(secret|passw|token|credential|auth|cookie|dsn|webhook|key(_id)?$).*");

  static InheritedVariables of(Map<String, String> environment) {
    Map<String, String> passed = new TreeMap<>(environment);
    passed.keySet().removeIf(name -> OF_THE_MACHINE.matcher(name).matches());
    List<String> withheld =
        passed.keySet().stream().filter(name -> isSecret(name, passed.get(name))).toList();
    withheld.forEach(passed::remove);
    return new InheritedVariables(passed, withheld);
  }

  private static boolean isSecret(String name, String value) {
    return SECRET_NAME.matcher(name).matches()
        || !Redactor.ofCommand("", Map.of(name, value)).secrets().isEmpty();
  }
}
