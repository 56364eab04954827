package carpool.cli.command.pool;

import carpool.cli.command.PoolCommand;
import carpool.cli.command.RootCommand;
import carpool.cli.host.LocalPool;
import carpool.dashboard.Page;
import carpool.dashboard.Sites;
import carpool.dashboard.Token;
import carpool.link.PoolSecret;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

@Command(
    name = "dashboard",
    description = {
      "Print the link that opens the pool's dashboard, signed in.",
      "Whoever has the link can see the pool, but can change nothing. See docs/dashboard.md."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  xdg-open \"$(carpool dashboard)\"",
      "  carpool dashboard --token > /etc/prometheus/carpool.token"
    })
public final class DashboardCommand implements Callable<Integer> {
  private static final long WAIT_NANOS = 5_000_000_000L;
  private static final long POLL_MILLIS = 200;

  @ParentCommand private RootCommand main;

  @Option(names = "--token", description = "Print only the token, for Prometheus.")
  private boolean tokenOnly;

  @Option(names = "--all", description = "Print a link for each node that serves the dashboard.")
  private boolean all;

  @Option(names = "--grafana", description = "Print a dashboard to import into Grafana.")
  private boolean grafana;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (grafana) {
      System.out.print(Page.grafana());
      return ExitCode.OK;
    }
    LocalPool local = main.pool();
    local.spec(); // Says so if there is no pool.
    PoolSecret secret = PoolSecret.load(PoolSpec.secretDir(local.dir()));
    Token token = Token.of(secret);
    if (tokenOnly) {
      System.out.println(token.text());
      return ExitCode.OK;
    }
    PoolCommand.requireRunning(local);
    local.door().open();
    List<URI> addresses = local.link().isOpen() ? local.dashboards() : ownAddresses(local, secret);
    if (addresses.isEmpty()) {
      throw new UserError(
          "no node serves the dashboard just now. See `carpool status`, and the nodes' logs for a port that is in use.");
    }
    addresses.forEach(address -> System.out.println(token.signIn(address)));
    return ExitCode.OK;
  }

  /**
   * A link holds the token, so it is printed only for an address that is known to be the pool's.
   */
  private List<URI> ownAddresses(LocalPool local, PoolSecret secret)
      throws IOException, InterruptedException {
    List<NodeSpec> sites = Sites.of(local.spec());
    int wanted = all ? sites.size() : 1;
    // A node opens its dashboard a moment after it has joined the pool.
    for (long deadline = System.nanoTime() + WAIT_NANOS; ; Thread.sleep(POLL_MILLIS)) {
      List<URI> own =
          sites.stream()
              .filter(site -> Sites.ownsItsAddress(site, secret))
              .limit(wanted)
              .map(Sites::address)
              .toList();
      if (own.size() == wanted || System.nanoTime() - deadline > 0) {
        return own;
      }
    }
  }
}
