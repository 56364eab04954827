package carpool.cli.doctor;

import carpool.cli.report.KeeperLoss;
import carpool.metadata.client.ServerCheck;
import carpool.metadata.spec.PoolSpec;
import java.util.List;
import java.util.function.Consumer;

/** Judges the pool's ZooKeeper, embedded or external. */
record ZooKeeperFindings(PoolSpec spec, Consumer<Finding> findings) {
  private static final String CHECK = "zookeeper";
  private static final double MAX_WRITE_MILLIS = 200;

  void judge(List<ServerCheck> servers) {
    List<ServerCheck> serving = servers.stream().filter(ServerCheck::serves).toList();
    for (int i = 0; i < servers.size(); i++) {
      if (!servers.get(i).serves()) {
        findings.accept(outage(servers.get(i), i));
      }
    }
    KeeperLoss.of(spec).ifPresent(loss -> warn(loss.found(), loss.consequence()));
    if (serving.isEmpty()) {
      return;
    }
    double writeMillis = serving.stream().mapToDouble(ServerCheck::writeMillis).max().orElseThrow();
    String found =
        "%d of %d servers confirm a write, within %.0f ms"
            .formatted(serving.size(), servers.size(), Math.ceil(writeMillis));
    if (writeMillis > MAX_WRITE_MILLIS) {
      warn(found, "Every stage waits for it. Give ZooKeeper disks that sync quickly.");
    } else if (servers.size() < 3) {
      warn(found, "The pool stops if one is lost. It takes three servers to do without one.");
    } else {
      findings.accept(Finding.ok(CHECK, found));
    }
    serving.stream()
        .filter(server -> server.sessionMillis() != ServerCheck.WANTED_SESSION_MILLIS)
        .findFirst()
        .ifPresent(
            server ->
                warn(
                    "%s gives a silent node %,d ms, not %,d"
                        .formatted(
                            server.server(),
                            server.sessionMillis(),
                            ServerCheck.WANTED_SESSION_MILLIS),
                    "Failures are noticed late, or imagined. Change its minSessionTimeout or"
                        + " maxSessionTimeout."));
  }

  private Finding outage(ServerCheck server, int index) {
    String found = server.server() + " does not serve: " + server.problem();
    return spec.keepers().isEmpty()
        ? Finding.problem(
            CHECK,
            found,
            List.of(),
            "Check that it runs, that this machine may reach it, and its maxClientCnxns.")
        : Finding.problem(
            CHECK,
            found,
            List.of(spec.node(spec.keepers().get(index))),
            "Most keepers must be up, and one that restarts waits for the others. Start it, or if it"
                + " is lost for good,\n`carpool replace` it before another keeper restarts.");
  }

  private void warn(String found, String advice) {
    findings.accept(Finding.warning(CHECK, found, List.of(), advice));
  }
}
