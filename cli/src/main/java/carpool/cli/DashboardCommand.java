package carpool.cli;

import carpool.cli.host.LocalPool;
import carpool.dashboard.Page;
import carpool.dashboard.Token;
import carpool.link.PoolSecret;
import carpool.pool.PoolSpec;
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
final class DashboardCommand implements Callable<Integer> {
  @ParentCommand private Main main;

  @Option(names = "--token", description = "Print only the token, for Prometheus.")
  private boolean tokenOnly;

  @Option(names = "--all", description = "Print a link for each node that serves the dashboard.")
  private boolean all;

  @Option(names = "--grafana", description = "Print a dashboard to import into Grafana.")
  private boolean grafana;

  @Override
  public Integer call() throws IOException {
    if (grafana) {
      System.out.print(Page.grafana());
      return ExitCode.OK;
    }
    LocalPool local = main.pool();
    local.spec(); // Says so if there is no pool.
    Token token = Token.of(PoolSecret.load(PoolSpec.secretDir(local.dir())));
    if (tokenOnly) {
      System.out.println(token.text());
      return ExitCode.OK;
    }
    PoolCommand.requireRunning(local);
    local.door().open();
    List<URI> addresses = local.dashboards();
    addresses.stream()
        .limit(all ? addresses.size() : 1)
        .forEach(address -> System.out.println(token.signIn(address)));
    return ExitCode.OK;
  }
}
