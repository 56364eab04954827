package carpool.cli.command.job;

import carpool.cli.command.Child;
import carpool.cli.command.Confinement;
import carpool.cli.command.PoolCommand;
import carpool.cli.host.LocalPool;
import carpool.cli.job.OutputFolder;
import carpool.link.Digest;
import carpool.metadata.Pool;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Output;
import carpool.metadata.jobs.PlanRevisions;
import carpool.metadata.journal.RecordedPlan;
import carpool.metadata.journal.RecordedPlan.RecordedJob;
import carpool.node.client.PackedText;
import carpool.node.process.Jvm;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "reference",
    description = {
      "Run a submitted job again in one process, uncoded.",
      "Its files must equal those of `get`, byte for byte. It exits with 1 if they differ.",
      "With --plan it needs no pool: it reads the tables' source files.",
      "A program gets private copies of the files that it changes, and can reach only the pool."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  carpool reference 01_hub_dwell expected && diff -r expected out/hub_dwell",
      "  carpool reference --plan hub_dwell.plan.json --moved /data=/archive 01_hub_dwell expected"
    })
public final class ReferenceCommand extends PoolCommand {
  private static final String MAIN = Jvm.REFERENCE_MAIN;
  private static final String UNCONFINED =
      "If it is safe to repeat all that its own code writes and deletes, give --run-code.";
  private static final String WHY_PROGRAMS_DIFFER =
      "Either the program is not deterministic, or it did not find its inputs as the job found them.";
  private static final String WHY_RELEASES_DIFFER =
      "The job was planned by %s, whose rules may put the same rows in other files. To check it, run it again first.";
  private static final String WHY_JOBS_DIFFER = "See docs/guarantees.md for what can cause that.";

  @Parameters(
      index = "0",
      paramLabel = "JOB",
      description = "The job's name: that of its file, without .sql, .py or .jar.")
  private String job;

  @Parameters(
      index = "1",
      paramLabel = "DIR",
      description =
          "Where to put the part files. They replace the output that was last fetched there.")
  private Path target;

  @Option(
      names = "--plan",
      paramLabel = "FILE",
      description = "The job's recorded plan, from `get-plan`.")
  private Path planFile;

  @Option(
      names = "--moved",
      paramLabel = "OLD=NEW",
      description = "With --plan: where a source file, or a folder above some, is now.")
  private List<String> moves = List.of();

  /**
   * Gives a reference for a program that needs HDFS or a database, or on a host without user
   * namespaces, and saves the second or two that confinement takes. It is off because the program
   * then repeats its own writes and deletions. Turn it on only if those are harmless. See
   * journal/bugs/reference-deletes-what-the-job-saved.md.
   */
  @Option(
      names = "--run-code",
      description =
          "Run a program unconfined, with this machine's real files and network. It then repeats"
              + " every write and deletion that Carpool cannot see, but not the saves that follow.")
  private boolean runCode;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (planFile != null) {
      return runWithoutPool();
    }
    if (!moves.isEmpty()) {
      throw new UserError("--moved goes with --plan. With a pool, no source file is read.");
    }
    return super.call();
  }

  /** Files that differ from the pool's are delivered all the same, so that they can be compared. */
  private int runWithoutPool() throws IOException, InterruptedException {
    RecordedJob recorded = RecordedPlan.read(planFile).job(job);
    try (var folder = new OutputFolder(target)) {
      var arguments = new ArrayList<>(List.of(planFile.toString(), job, folder.draft().toString()));
      arguments.addAll(moves);
      int status = Child.runWithHadoop("carpool.spark.reference.RecordedReferenceMain", arguments);
      if (status != ExitCode.OK) {
        return status;
      }
      SortedSet<String> differing = recorded.filesThatDifferIn(folder.draft());
      folder.publish();
      if (!differing.isEmpty()) {
        throw new UserError(
            "the reference is in %s, but %d of its files, such as %s, differ from those that the pool committed. %s"
                .formatted(
                    target,
                    differing.size(),
                    PackedText.plainName(differing.first()),
                    WHY_JOBS_DIFFER));
      }
      System.err.println("The files are identical to those that the pool committed.");
      return ExitCode.OK;
    }
  }

  @Override
  public int run(LocalPool local) throws IOException, InterruptedException {
    List<InetSocketAddress> servers;
    Optional<JobRecord> record;
    try (Pool pool = connect(local)) {
      servers = pool.servers();
      record = pool.journal().job(job);
    }
    boolean isProgram = record.filter(it -> it.job().isProgram()).isPresent();
    boolean isConfined = !runCode && isProgram;
    // The output that an unfinished job still has may be that of another text or other tables.
    Optional<Output> committed =
        record.filter(it -> isProgram || it.hasCompleted()).map(JobRecord::output);
    try (var folder = new OutputFolder(target)) {
      Path draft = Files.createDirectories(folder.draft()).toAbsolutePath();
      String programs = isConfined || runCode ? "programs-too" : "no-programs";
      List<String> arguments =
          List.of(local.dir().toAbsolutePath().toString(), job, draft.toString(), programs);
      int status =
          isConfined ? runConfined(arguments, servers, draft) : Child.runSpark(MAIN, arguments);
      if (status == ExitCode.OK) {
        SortedSet<String> differing = new TreeSet<>();
        if (committed.isPresent()) {
          differing = filesThatDiffer(committed.get(), draft);
        } else {
          System.err.println("The job is not complete, so there are no files to compare with.");
        }
        folder.publish();
        // The reference skips the writes whose tasks have left these.
        differing.removeIf(name -> name.startsWith(ApplicationSpec.TASK_FILES));
        // A program may well print the time, or where it ran.
        if (differing.remove(ApplicationSpec.PRINTED)) {
          System.err.println("The program printed something other than the job did.");
        }
        if (!differing.isEmpty()) {
          throw new UserError(
              "the reference is in %s, but %d of its files, such as %s, differ from the job's. %s"
                  .formatted(
                      target,
                      differing.size(),
                      PackedText.plainName(differing.first()),
                      whyItDiffers(committed.get(), isProgram)));
        }
      }
      return status;
    }
  }

  /** No earlier release can open this pool, so an old output is tried with this release's rules. */
  private static String whyItDiffers(Output output, boolean isProgram) {
    return PlanRevisions.otherRelease(output)
        .map(WHY_RELEASES_DIFFER::formatted)
        .orElse(isProgram ? WHY_PROGRAMS_DIFFER : WHY_JOBS_DIFFER);
  }

  private static SortedSet<String> filesThatDiffer(Output output, Path folder) throws IOException {
    SortedSet<String> differing = new TreeSet<>();
    try (Stream<Path> all = Files.walk(folder)) {
      all.filter(Files::isRegularFile)
          .forEach(it -> differing.add(folder.relativize(it).toString()));
    }
    for (var file : output.digests().entrySet()) {
      if (!differing.remove(file.getKey())
          || !Digest.of(folder.resolve(file.getKey())).equals(file.getValue())) {
        differing.add(file.getKey());
      }
    }
    return differing;
  }

  private int runConfined(List<String> arguments, List<InetSocketAddress> servers, Path draft)
      throws IOException, InterruptedException {
    try (var confinement = new Confinement(servers, draft)) {
      int status = Child.runSpark(MAIN, arguments, confinement);
      if (!confinement.wasEntered()) {
        throw new UserError(
            "%s is a program, and this machine cannot confine it: that takes user namespaces, overlayfs, unshare and iproute2. %s"
                .formatted(job, UNCONFINED));
      }
      System.err.println(
          "The program had private copies of the files that it changed, and could reach only the pool."
              + (status == ExitCode.OK ? "" : " That may be why it failed. " + UNCONFINED));
      return status;
    }
  }
}
