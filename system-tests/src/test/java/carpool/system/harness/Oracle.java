package carpool.system.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;

/** DuckDB, which makes the tests' tables and knows the right answers. It shares no code with us. */
public final class Oracle implements AutoCloseable {
  private final Connection connection =
      Unchecked.call(() -> DriverManager.getConnection("jdbc:duckdb:"));
  private final Path data;

  /** Each table is a folder of Parquet files in {@code data}. */
  Oracle(Path data) {
    this.data = data;
  }

  /** Writes the night's tables, and returns the folders of those that are Parquet. */
  public List<Path> makeNight(int rows) {
    String script =
        Unchecked.call(() -> Files.readString(Host.ROOT.resolve("benchmarks/night/generate.sql")));
    execute("SET VARIABLE rows = " + rows + ";\n" + script.replace("TO 'data", "TO '" + data));
    List<Path> tables =
        new FileTree(data)
            .files().stream()
                .filter(file -> file.toString().endsWith(".parquet"))
                .map(Path::getParent)
                .distinct()
                .toList();
    tables.forEach(this::register);
    return tables;
  }

  /** Writes the query's rows as a table, and returns its folder. */
  public Path makeTable(String name, String query) {
    return addFile(name, "part-0", query);
  }

  /** Writes the query's rows in a Hive-style folder for each value of the column. */
  public Path addFolders(String table, String column, String query) {
    Path folder = Unchecked.call(() -> Files.createDirectories(data.resolve(table)));
    execute(
        "COPY (%s) TO '%s' (FORMAT parquet, PARTITION_BY (%s), APPEND)"
            .formatted(query, folder, column));
    execute("CREATE OR REPLACE VIEW %s AS FROM '%s/*/*.parquet'".formatted(table, folder));
    return folder;
  }

  public Path addFile(String table, String file, String query) {
    Path folder = Unchecked.call(() -> Files.createDirectories(data.resolve(table)));
    execute("COPY (%s) TO '%s/%s.parquet' (COMPRESSION zstd)".formatted(query, folder, file));
    register(folder);
    return folder;
  }

  /** The output has the query's rows, each as often, in any order. */
  public void assertAnswers(FileTree output, String query) {
    assertAnswers(output, "FROM output", query);
  }

  /** The same, for a view of the rows in the table {@code output}, which is in file order. */
  public synchronized void assertAnswers(FileTree output, String view, String query) {
    execute("CREATE OR REPLACE TABLE output AS FROM '" + output.root() + "/part-*.parquet'");
    execute("CREATE OR REPLACE TABLE actual AS " + view);
    execute("CREATE OR REPLACE TABLE expected AS " + query);
    assertThat(count("FROM expected EXCEPT ALL FROM actual"))
        .as("rows missing from %s", output.root())
        .isZero();
    assertThat(count("FROM actual EXCEPT ALL FROM expected"))
        .as("rows too many in %s", output.root())
        .isZero();
  }

  @Override
  public void close() {
    Unchecked.call(
        () -> {
          connection.close();
          return null;
        });
  }

  private long count(String query) {
    return Unchecked.call(
        () -> {
          try (var statement = connection.createStatement();
              var result = statement.executeQuery("SELECT count(*) FROM (" + query + ")")) {
            result.next();
            return result.getLong(1);
          }
        });
  }

  private void register(Path table) {
    execute(
        "CREATE OR REPLACE VIEW %s AS FROM '%s/*.parquet'".formatted(table.getFileName(), table));
  }

  private void execute(String sql) {
    Unchecked.call(
        () -> {
          try (var statement = connection.createStatement()) {
            return statement.execute(sql);
          }
        });
  }
}
