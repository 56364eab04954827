package carpool.cli.command.job;

import carpool.cli.command.Assignments;
import carpool.cli.command.PoolCommand;
import carpool.cli.host.LocalPool;
import carpool.cli.job.Statements;
import carpool.cli.night.JobOrder;
import carpool.cli.night.ListedJobs;
import carpool.cli.night.Programs;
import carpool.cli.night.SparkConfFolder;
import carpool.metadata.Pool;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "sql",
    description = {
      "Run SQL statements now, and print the rows of their queries with tabs between the values.",
      "They use the Hive metastore if one is named or the pool has one, and otherwise the pool's tables.",
      "Interrupting this command cancels them. For scheduled work use `run`, which can be retried."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  carpool sql -e 'SELECT day, count(*) FROM orders GROUP BY day ORDER BY day'",
      "  carpool sql --header --set day=2027-01-03 -f late.sql"
    })
public final class SqlCommand extends PoolCommand {
  static final class Source {
    @Option(names = "-e", paramLabel = "SQL", description = "Statements, separated by semicolons.")
    private String text;

    @Option(names = "-f", paramLabel = "FILE", description = "A file of statements.")
    private Path file;
  }

  @ArgGroup(multiplicity = "1")
  private Source source;

  @Mixin private SettingsOption settings;
  @Mixin private KeytabOptions login;

  @Option(names = "--header", description = "Print the columns' names before each query's rows.")
  private boolean header;

  @Option(
      names = "--set",
      parameterConsumer = Assignments.class,
      paramLabel = "NAME=VALUE",
      description = "A value for $${NAME}.")
  private Map<String, String> parameters = Map.of();

  @Option(
      names = {"--jars", "--files"},
      split = ",",
      paramLabel = "FILE",
      description = "Jars and files to ship with the statements, such as a hive-site.xml.")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--cache",
      split = ",",
      paramLabel = "TABLE",
      description =
          "The lake's tables that the pool keeps copies of, so that their shuffles are coded:"
              + " [CATALOG.]DB.TABLE, DB.* or a path. It copies others only where that pays.")
  private List<String> cache = List.of();

  @Override
  public int run(LocalPool local) throws IOException, InterruptedException {
    String shown = source.file == null ? "the SQL" : source.file.toString();
    String text = source.file == null ? source.text : Statements.read(source.file);
    settings.cache(cache);
    var programs = new Programs(List.of(), files, null, null);
    List<JobOrder> script =
        settings.applyTo(
            List.of(
                ListedJobs.script("sql", shown, text, programs, parameters, settings.values())));
    if (header) {
      script = JobOrder.withSettings(script, Map.of("spark.sql.cli.print.header", "true"));
    }
    SparkConfFolder.requireCatalogChosenBy(script, System.getenv());
    try (Pool pool = connect(local);
        var logins = new Logins(local.dir(), pool, login.keytab())) {
      new Statements(local, pool).run(logins.logIn(script.get(0)));
      return ExitCode.OK;
    }
  }
}
