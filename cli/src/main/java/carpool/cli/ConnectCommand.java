package carpool.cli;

import carpool.cli.host.LocalPool;
import carpool.cli.job.ConnectSession;
import carpool.cli.night.JobOrder;
import carpool.cli.night.NightOrder;
import carpool.cli.text.Progress;
import carpool.link.Tunnel;
import carpool.pool.Pool;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "connect",
    description = {
      "Print a Spark Connect address for notebooks on this machine, and serve it until interrupted.",
      "The pool runs the server as a job named connect, which all who connect share."
    },
    footerHeading = "%nExample:%n",
    footer = {
      "  carpool connect",
      "  >>> spark = SparkSession.builder.remote(ADDRESS).getOrCreate()"
    })
final class ConnectCommand extends PoolCommand {
  @Mixin private Submitting submitting;
  @Mixin private ProgramOptions options;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      defaultValue = "15002",
      description = "The port on this machine's loopback address. Default: 15002.")
  private int port;

  /** The notebook is on the host's network, so a Unix socket leads from there to the pool's. */
  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalPool local = main.pool();
    if (!local.link().isElsewhere()) {
      return super.call();
    }
    try (var bridge = Tunnel.plain(onLoopback(), UnixDomainSocketAddress.of(socket(local)))) {
      return super.call();
    }
  }

  @Override
  int run(LocalPool local) throws IOException, InterruptedException {
    SocketAddress listen = onLoopback();
    if (local.link().isOpen()) {
      Files.deleteIfExists(socket(local));
      listen = UnixDomainSocketAddress.of(socket(local));
    }
    try (Pool pool = connect(local);
        var session = new ConnectSession(pool, listen)) {
      JobOrder server = options.programs(null, List.of()).connectServer(ConnectSession.JOB);
      session.serve(
          () -> submitting.submit(pool, NightOrder.of(List.of(server)), new Progress()),
          token -> System.out.printf("sc://localhost:%d/;token=%s%n", port, token));
      return ExitCode.OK;
    }
  }

  private SocketAddress onLoopback() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }

  private Path socket(LocalPool local) {
    return local.dir().resolve("run/connect-" + port);
  }
}
