package carpool.cli.command.table;

import carpool.cli.command.PoolCommand;
import carpool.cli.host.LocalPool;
import carpool.cli.report.IndexDescription;
import carpool.cli.report.TableDescription;
import carpool.cli.report.UnfinishedLoad;
import carpool.cli.text.TextTable;
import carpool.cli.text.Units;
import carpool.metadata.Pool;
import carpool.metadata.catalog.Table;
import carpool.metadata.common.Json;
import carpool.metadata.common.UserError;
import carpool.metadata.index.TableIndex;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.StoredFile;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "tables",
    description =
        "List the stored tables, their indexes and the unfinished loads, or describe a table.",
    footerHeading = "%nExample:%n",
    footer = "  carpool tables scans")
public final class TablesCommand extends PoolCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "TABLE",
      description = "Show its columns, and its segments: one for each load or append.")
  private String name;

  @Option(names = "--json", description = "For programs.")
  private boolean json;

  /**
   * @param bytes of one copy
   * @param copies of the chunk that has the fewest, in all pods together
   * @param pods those that store all of it
   */
  record Summary(
      String name,
      long rows,
      long bytes,
      int chunks,
      int copies,
      List<Integer> pods,
      List<IndexDescription> indexes) {
    static Summary of(Table table, PoolSpec pool, List<TableIndex> indexes) {
      List<StoredFile> chunks = table.chunks();
      return new Summary(
          table.name(),
          chunks.stream().mapToLong(StoredFile::rows).sum(),
          chunks.stream().mapToLong(StoredFile::bytes).sum(),
          chunks.size(),
          chunks.stream().mapToInt(chunk -> chunk.holders().size()).min().orElse(0),
          pool.pods().stream().filter(pod -> table.inPod(pool, pod).isPresent()).toList(),
          indexes.stream()
              .filter(index -> index.table().equals(table.name()))
              .map(IndexDescription::of)
              .toList());
    }
  }

  @Override
  public int run(LocalPool local) {
    try (Pool pool = connect(local)) {
      if (name != null) {
        Table found = find(pool, name);
        TableDescription table =
            TableDescription.of(found, pool.spec(), pool.indexes().of(found.name()));
        System.out.print(json ? Json.pretty(table) + "\n" : table.toText());
        return ExitCode.OK;
      }
      List<TableIndex> indexes = pool.indexes().list();
      List<Summary> tables =
          pool.catalog().tables().stream()
              .map(table -> Summary.of(table, pool.spec(), indexes))
              .toList();
      List<UnfinishedLoad> loads = UnfinishedLoad.allOf(pool);
      if (json) {
        System.out.println(Json.pretty(Map.of("tables", tables, "unfinished_loads", loads)));
      } else {
        System.out.print(toText(tables));
        loads.forEach(load -> System.out.println(load.toText()));
      }
      return ExitCode.OK;
    }
  }

  static Table find(Pool pool, String name) {
    return pool.catalog()
        .table(name)
        .orElseThrow(
            () -> new UserError("there is no table " + name + ". `carpool tables` lists them."));
  }

  private static String toText(List<Summary> tables) {
    var text = new TextTable("TABLE", ">ROWS", ">SIZE", ">CHUNKS", ">COPIES", ">PODS");
    for (Summary table : tables) {
      text.row(
          table.name(),
          Units.count(table.rows()),
          Units.bytes(table.bytes()),
          table.chunks(),
          table.copies(),
          table.pods().size());
    }
    return text
        + IndexDescription.toText(
            tables.stream().flatMap(table -> table.indexes().stream()).toList());
  }
}
