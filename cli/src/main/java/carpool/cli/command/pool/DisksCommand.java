package carpool.cli.command.pool;

import carpool.cli.change.DiskChange;
import carpool.cli.command.PoolCommand;
import carpool.cli.host.LocalPool;
import carpool.cli.report.DiskReport;
import carpool.cli.setup.DataDirRules;
import carpool.cli.setup.NodeSize;
import carpool.cli.text.Progress;
import carpool.cli.text.Units;
import carpool.metadata.Pool;
import carpool.metadata.common.Json;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "disks",
    description = "Test and show the nodes' data folders, or change those of one node.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  carpool disks",
      "  carpool disks big1 --add /mnt/disk5/carpool --disk 20t",
      "  carpool disks big1 --remove /mnt/disk2/carpool"
    })
public final class DisksCommand extends PoolCommand {
  private static final long MIN_DISK_BYTES = 1 << 20;

  @Parameters(paramLabel = "NODE", arity = "0..1", description = "Default: show all nodes.")
  private String name;

  @Option(
      names = "--add",
      paramLabel = "DIR",
      description = "Give the node this data folder too. Its running tasks start again.")
  private List<String> added = new ArrayList<>();

  @Option(names = "--remove", paramLabel = "DIR", description = "Forget a folder that has failed.")
  private List<String> removed = new ArrayList<>();

  @Option(
      names = "--disk",
      paramLabel = "SIZE",
      description = "The most that the node may store in all its folders. Default: as before.")
  private String disk;

  @Option(names = "--json", description = "For programs.")
  private boolean json;

  @Override
  public int run(LocalPool local) throws IOException, InterruptedException {
    if (!added.isEmpty() || !removed.isEmpty() || disk != null) {
      change(local);
    }
    PoolSpec spec = local.spec();
    var report = DiskReport.of(local.dir(), name == null ? spec.nodes() : List.of(spec.node(name)));
    System.out.print(json ? Json.pretty(report) + "\n" : report.toText());
    return ExitCode.OK;
  }

  private void change(LocalPool local) throws IOException, InterruptedException {
    if (name == null) {
      throw new UserError("name the node whose folders are to change.");
    }
    try (Pool pool = connect(local);
        var progress = new Progress()) {
      NodeSpec node = pool.specStore().fresh().node(name);
      long diskBytes = disk == null ? node.diskBytes() : NodeSize.parseBytes(disk);
      if (diskBytes < MIN_DISK_BYTES) {
        throw new UserError("--disk " + disk + " is under a megabyte. Give it a unit, as in 20t.");
      }
      List<String> newDirs = resolve(local, added);
      DataDirRules.checkNew(local.dir(), newDirs);
      new DiskChange(pool, local.dir(), progress)
          .apply(node, newDirs, resolve(local, removed), diskBytes);
      progress.print(
          "%s may store %s in all. --disk changes that.".formatted(name, Units.bytes(diskBytes)));
    }
  }

  private static List<String> resolve(LocalPool local, List<String> dirs) {
    return dirs.stream().map(dir -> DataDirRules.resolve(local.dir(), dir)).toList();
  }
}
