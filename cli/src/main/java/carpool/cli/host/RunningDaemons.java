package carpool.cli.host;

import carpool.node.Daemon;
import carpool.node.SharedExecutorDaemon;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Finds a pool's daemons among the host's processes, for when {@code run/} has lost them. */
final class RunningDaemons {
  private static final Set<String> MAIN_CLASSES =
      Set.of(Daemon.class.getName(), SharedExecutorDaemon.class.getName());

  private final Path poolDir;
  private final List<ProcessStat> all = new ArrayList<>();
  private Map<String, ProcessStat> found;
  private ProcessStat anchor;

  RunningDaemons(Path poolDir) {
    this.poolDir = poolDir;
  }

  /** By node's id or crew's name, as they were at the first call. Some may have ended since. */
  synchronized Map<String, ProcessStat> byLastArgument() {
    if (found == null) {
      found = new HashMap<>();
      for (ProcessStat process : ProcessStat.all()) {
        if (process.pid() == process.group() && process.worksIn(poolDir)) {
          // The command ends with the main class, the pool's folder, and the node or crew.
          List<String> arguments = process.arguments();
          int count = arguments.size();
          if (count > 3 && MAIN_CLASSES.contains(arguments.get(count - 3))) {
            found.put(arguments.get(count - 1), process);
            all.add(process);
          } else if (count > 3 && arguments.get(count - 3).equals(DashboardProxy.class.getName())) {
            all.add(process);
          } else if (process.hasVariable(ShapedLink.ANCHOR_MARK)) {
            anchor = process;
            all.add(process);
          }
        }
      }
    }
    return found;
  }

  /** The process that keeps the pool's link open. */
  synchronized Optional<ProcessStat> anchor() {
    byLastArgument();
    return Optional.ofNullable(anchor);
  }

  /** The daemons, the link's anchor and the doorman. */
  synchronized List<ProcessStat> all() {
    byLastArgument();
    return List.copyOf(all);
  }
}
