package carpool.cli.command.job;

import carpool.cli.command.Child;
import carpool.cli.command.PoolCommand;
import carpool.cli.host.LocalPool;
import carpool.cli.job.ConnectSession;
import carpool.cli.job.Shipping;
import carpool.cli.night.JobOrder;
import carpool.cli.night.NightOrder;
import carpool.cli.night.SparkConfFolder;
import carpool.cli.text.Progress;
import carpool.link.tunnel.GrpcEntrance;
import carpool.link.tunnel.Tunnel;
import carpool.metadata.Pool;
import carpool.metadata.common.Names;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "connect",
    description = {
      "Print a Spark Connect address for notebooks on this machine, and serve it until interrupted.",
      "The pool runs the server as a job named connect, which all who connect share. With --name a team has its own."
    },
    footerHeading = "%nExample:%n",
    footer = {
      "  carpool connect",
      "  >>> spark = SparkSession.builder.remote(ADDRESS).getOrCreate()"
    })
public final class ConnectCommand extends PoolCommand {
  private static final String LOOPBACK = "127.0.0.1";
  private static final String BRIDGED = "--bridged";

  @Mixin private Submitting submitting;
  @Mixin private ProgramOptions options;
  @Mixin private SettingsOption settings;
  @Mixin private KeytabOptions login;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      defaultValue = "15002",
      description = "The port on this machine's loopback address. Default: 15002.")
  private int port;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "Use a server of its own, the job connect-NAME, with its own jars and queue.")
  private String name;

  @Option(
      names = BRIDGED,
      hidden = true,
      description = "The command that started this one holds the port, and relays it here.")
  private boolean isBridged;

  /** The notebook is on the host's network, so a Unix socket leads from there to the pool's. */
  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalPool local = main.pool();
    if (!local.link().isElsewhere()) {
      return run(local);
    }
    List<String> arguments =
        Stream.concat(originalArguments().stream(), Stream.of(BRIDGED)).toList();
    try (var bridge = Tunnel.plain(onLoopback(), UnixDomainSocketAddress.of(socket(local)))) {
      return Child.runCarpool(local.link().entering(List.of()), arguments);
    }
  }

  @Override
  public int run(LocalPool local) throws IOException, InterruptedException {
    for (String option : List.of("--detach", "--replace", "--no-share", "--run-id")) {
      if (isGiven(option)) {
        throw new UserError(
            option + " does not apply to `connect`: its one server runs as long as this command.");
      }
    }
    submitting.requireEnoughNodes(local);
    JobOrder server = options.programs(null, List.of()).connectServer(job());
    NightOrder order = settings.applyTo(NightOrder.of(List.of(server)));
    SparkConfFolder.requireCatalogChosenBy(order.jobs(), System.getenv());
    SocketAddress listen = onLoopback();
    if (isBridged) {
      Files.deleteIfExists(socket(local));
      listen = UnixDomainSocketAddress.of(socket(local));
    }
    try (Pool pool = connect(local);
        var logins = new Logins(local.dir(), pool, login.keytab());
        var session = new ConnectSession(pool, listen)) {
      NightOrder night = logins.logIn(order);
      NightOrder queued = submitting.queued(pool, night);
      var wish =
          new ConnectSession.Wish() {
            @Override
            public void start() throws IOException, InterruptedException {
              submitting.submit(pool, night, new Progress());
            }

            @Override
            public void requireMetBy(JobRecord running) throws IOException {
              requireSameOptionsAs(running, pool, queued);
            }
          };
      session.serve(job(), wish, token -> System.out.println(address(token)));
      return ExitCode.OK;
    }
  }

  private String job() {
    return name == null ? ConnectSession.JOB : ConnectSession.JOB + "-" + Names.job(name);
  }

  /**
   * All who give a name share its server, so an option that it was not started with cannot take
   * effect.
   */
  private void requireSameOptionsAs(JobRecord running, Pool pool, NightOrder order)
      throws IOException {
    Job wanted = order.jobs().get(0).job();
    Job actual = running.job();
    if (!ApplicationSpec.isServer(actual)) {
      throw new UserError("a job named %s is running, and is no server.".formatted(job()));
    }
    ConnectSession.requireSamePrincipal(wanted, actual);
    if (!Shipping.areAmong(options.programs(null, List.of()).hiveSettings(), actual.files())) {
      throw new UserError(
          "the pool's notebook server is running already, and was started without your Hive metastore's settings. Start your own with --name, or end it for everyone with `carpool cancel %s`."
              .formatted(job()));
    }
    Night night = pool.journal().night(running.night()).orElseThrow();
    Map<String, Boolean> holds =
        Map.of(
            "--conf", actual.settings().entrySet().containsAll(wanted.settings().entrySet()),
            "--python",
                ApplicationSpec.of(actual).python().equals(ApplicationSpec.of(wanted).python()),
            "--files", Shipping.areAmong(order.jobs().get(0).files(), actual.files()),
            "--coding", night.coding() == submitting.coding().r(),
            "--again", night.again(),
            "--queue", Objects.equals(night.queue(), order.queue()),
            "--priority", night.priorities().equals(order.priorities()));
    holds.forEach(
        (option, isInForce) -> {
          // Picocli does not record an option that has a parameter consumer, as --conf has.
          boolean isWanted = isGiven(option) || option.equals("--conf");
          if (isWanted && !isInForce) {
            throw new UserError(
                "the pool's notebook server is running already, and was started without this %s. Leave it out, start your own with --name, or end the server for everyone with `carpool cancel %s`."
                    .formatted(option, job()));
          }
        });
  }

  /**
   * The name localhost would also mean ::1, where another user may listen. Spark's clients insist
   * on TLS for their own token parameter at any other host, but send other parameters as headers.
   */
  private String address(String token) {
    return "sc://%s:%d/;%s=%s".formatted(LOOPBACK, port, GrpcEntrance.TOKEN_HEADER, token);
  }

  private SocketAddress onLoopback() {
    return new InetSocketAddress(LOOPBACK, port);
  }

  private Path socket(LocalPool local) {
    return local.dir().resolve("run/connect-" + port);
  }
}
