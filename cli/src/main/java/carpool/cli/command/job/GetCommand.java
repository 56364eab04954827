package carpool.cli.command.job;

import carpool.cli.command.Child;
import carpool.cli.command.Location;
import carpool.cli.command.PoolCommand;
import carpool.cli.host.LocalPool;
import carpool.cli.job.Lookup;
import carpool.cli.job.OutputFolder;
import carpool.cli.text.Progress;
import carpool.metadata.Pool;
import carpool.metadata.catalog.Shard;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Output;
import carpool.node.client.Download;
import carpool.node.client.OutputList;
import carpool.node.store.StoreClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "get",
    description = "Fetch a complete job's output.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  carpool get 01_hub_dwell out/hub_dwell",
      "  carpool get --night 'billing 2027-01-03' invoices out/2027-01-03",
      "  carpool get 01_hub_dwell hdfs://namenode:8020/out/hub_dwell"
    })
public final class GetCommand extends PoolCommand {
  @Parameters(
      index = "0",
      paramLabel = "JOB",
      description = "The job's name: that of its file, without .sql, .py or .jar.")
  private String job;

  @Parameters(
      index = "1",
      paramLabel = "DIR",
      description =
          "Where to put the part files, here or in a Hadoop file system. They replace the output that was last fetched there.")
  private String target;

  @Option(
      names = "--night",
      paramLabel = "NIGHT",
      description =
          "Fail unless the output is this night's: an id or a name from `carpool history`.")
  private String night;

  @Option(
      names = "--shard",
      paramLabel = "I/N",
      description =
          "Only every Nth file, from the Ith, so that N machines can share a large output. Each needs a DIR of its own.")
  private Shard shard;

  @Override
  public int run(LocalPool local) throws IOException, InterruptedException {
    try (Pool pool = connect(local)) {
      var lookup = new Lookup(pool.journal());
      JobRecord record = lookup.job(job);
      if (night != null) {
        record.requireNight(lookup.nightWith(record.job().name(), night).id(), night);
      }
      Output output = record.completeOutput();
      pool.journal().claim(record.night()); // Until the pool is closed.
      Optional<Path> localFolder = Location.onThisMachine(target);
      if (shard != null && (localFolder.isEmpty() || Location.isUri(target))) {
        throw new UserError("with --shard, DIR must be the plain path of a local folder.");
      }
      if (localFolder.isEmpty()) {
        List<String> arguments = new ArrayList<>(List.of(local.dir().toString(), job, target));
        if (night != null) {
          arguments.addAll(List.of(record.night(), night));
        }
        return Child.runWithHadoop("carpool.spark.hadoop.GetMain", arguments);
      }
      try (var folder = new OutputFolder(localFolder.get());
          var calls = pool.newCalls(null);
          var progress = new Progress()) {
        new Download(
                pool.spec(), pool.membership().live(), new StoreClient(calls), progress::update)
            .into(
                folder.draft(),
                shard == null ? output.files() : shard.of(output.files()),
                file -> {});
        if (!output.saves().isEmpty()) {
          List<String> arguments =
              List.of(
                  local.dir().toAbsolutePath().toString(),
                  job,
                  output.fingerprint(),
                  Files.createDirectories(folder.draft()).toAbsolutePath().toString(),
                  (shard == null ? new Shard(0, 1) : shard).toString());
          int status = Child.runWithHadoop("carpool.spark.hadoop.GetSavesMain", arguments);
          if (status != ExitCode.OK) {
            return status;
          }
        }
        if (Location.isUri(target)) {
          Files.createFile(
              folder.draft().resolve(OutputList.SUCCESS)); // As in any Hadoop file system.
        }
        folder.publish();
      }
      return ExitCode.OK;
    }
  }
}
