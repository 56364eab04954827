package carpool.cli.command.table;

import carpool.cli.command.PoolCommand;
import carpool.cli.command.job.Indexing;
import carpool.cli.host.LocalPool;
import carpool.metadata.Pool;
import carpool.metadata.common.UserError;
import carpool.metadata.index.IndexKey;
import carpool.metadata.index.TableIndex;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "index",
    description = {
      "Give a stored table an index, and wait until it is built.",
      "Jobs that shuffle the table by that key then read the index instead. See docs/indexes.md."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  carpool index scans parcel",
      "  carpool index telemetry truck,day",
      "  carpool index --drop scans parcel"
    })
public final class IndexCommand extends PoolCommand {
  @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
  private String table;

  @Parameters(
      index = "1",
      paramLabel = "COLUMNS",
      description = "The key: one column, or several that are separated by commas.")
  private String columns;

  @Option(
      names = "--drop",
      description =
          "Retire the index instead. The pool founds it again if jobs' shuffles pay for it.")
  private boolean drop;

  @Override
  public int run(LocalPool local) throws IOException, InterruptedException {
    try (Pool pool = connect(local)) {
      var key = new IndexKey(TablesCommand.find(pool, table).name(), IndexKey.columnsIn(columns));
      if (drop) {
        retire(pool, key);
        return ExitCode.OK;
      }
      int status = Indexing.declare(local, List.of(key));
      if (status == ExitCode.OK) {
        Indexing.build(local, pool, key::names);
        Indexing.show(pool, key::names);
      }
      return status;
    }
  }

  private static void retire(Pool pool, IndexKey key) {
    List<TableIndex> found = pool.indexes().of(key.table()).stream().filter(key::names).toList();
    if (found.isEmpty()) {
      throw new UserError("there is no index %s. `carpool tables` lists them.".formatted(key));
    }
    found.forEach(pool.indexes()::retire);
    System.out.println("retired the index " + key);
  }
}
