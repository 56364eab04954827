package carpool.cli.command.job;

import carpool.cli.command.PoolCommand;
import carpool.cli.host.LocalPool;
import carpool.cli.night.JobOrder;
import carpool.cli.night.NightOrder;
import carpool.cli.night.Programs;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.Preparation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "prepare",
    description = {
      "Shuffle now what these jobs could keep for the night, and write no output.",
      "Run it after an append, with the jobs and the settings that the night will have. The jobs' earlier outputs stay as they are."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  carpool prepare benchmarks/night/jobs",
      "  carpool prepare night.toml --set date=2027-01-03"
    })
public final class PrepareCommand extends PoolCommand {
  @Mixin private NightChoice choice;
  @Mixin private Submitting submitting;
  @Mixin private SettingsOption settings;

  @Parameters(
      arity = "1..*",
      paramLabel = "JOB",
      description = "A .sql file or a folder of them, or one night file, .toml.")
  private List<Path> paths;

  @Override
  public int run(LocalPool local) throws IOException, InterruptedException {
    var night = settings.applyTo(choice.read(paths, Programs.PLAIN, settings.metastore(local)));
    return submitting.run(local, preparationOf(night, Preparation::of));
  }

  static NightOrder preparationOf(NightOrder night, UnaryOperator<Job> preparing) {
    List<JobOrder> preparations = new ArrayList<>();
    for (JobOrder order : night.jobs()) {
      Job job = order.job();
      Preparation.whyNot(job)
          .ifPresentOrElse(
              reason -> System.err.printf("%s is not prepared, because %s.%n", job.name(), reason),
              () -> preparations.add(new JobOrder(preparing.apply(job), order.files())));
    }
    if (preparations.isEmpty()) {
      throw new UserError("none of these jobs can be prepared.");
    }
    return NightOrder.of(preparations).withIndexes(night.indexes());
  }
}
