package carpool.cli.submit;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * The variables that may differ between a scheduler's tries of one task. A command that differs in
 * any other is no retry. See journal/bugs/inherited-variable-is-taken-for-a-retry.md.
 *
 * @param named those that the user has added
 */
record AttemptVariables(List<String> named) {
  /** A name that a user might give to a parameter must not match, or its work would be skipped. */
  private static final Pattern KNOWN =
      Pattern.compile(
          // The try, its process and its temporary folder.
          "(.+_)?(TRY|ATTEMPT|RETRY|RESTART)_(NUMBER|NUM|NO|COUNT|ID)|(.+_)?ATTEMPT|TRY|RETRY"
              + "|PPID|BASHPID|.+_PID|(.+_)?TE?MP_?(DIR|FOLDER)"
              + "|AIRFLOW_CTX_(DAG_OWNER|DAG_EMAIL|TASK_INSTANCE_ID)|_MP_FORK_.*|CELERY_LOG_.*"
              + "|ARGO_.*|DAGSTER_RUN_ID|PREFECT__FLOW_RUN_ID|SLURM_(JOB_?ID|(JOB_)?NODELIST)"
              + "|BUILD_(DISPLAY_NAME|ID|NUMBER|TAG|URL)|CI_JOB_(ID|URL|STARTED_AT)|TRACE(PARENT|STATE)"
              // Its service, container or terminal.
              + "|INVOCATION_ID|JOURNAL_STREAM|MEMORY_PRESSURE_.*|NOTIFY_SOCKET|KUBERNETES_.*"
              + "|(.+_)?POD_(NAME|IP|UID)|.+_SERVICE_(HOST|PORT(_.+)?)|.+_PORT_\\d+_(TCP|UDP).*"
              + "|ECS_(AGENT|CONTAINER_METADATA)_URI.*|SUDO_.*|TMUX(_PANE)?|STY|WINDOWID|GPG_TTY"
              // The zone is among the job's settings.
              + "|TZ");

  Map<String, String> removedFrom(Map<String, String> variables) {
    Map<String, String> lasting = new TreeMap<>(variables);
    lasting.entrySet().removeIf(it -> contains(it.getKey(), it.getValue()));
    return lasting;
  }

  private boolean contains(String name, String value) {
    boolean isKubernetesService = name.endsWith("_PORT") && value.matches("(tcp|udp)://.*");
    return named.contains(name) || KNOWN.matcher(name).matches() || isKubernetesService;
  }
}
