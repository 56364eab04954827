package carpool.system.sqltests;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The files through which the pool's side of a comparison and stock Spark's side talk. */
public record JobFolder(Path root) {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Has a folder of Parquet files for each table. */
  public Path tables() {
    return root.resolve("tables");
  }

  /** Has NAME.sql for each job. */
  public Path jobs() {
    return root.resolve("jobs");
  }

  /** What {@code carpool get} fetched, if the job completed. */
  public Path output(String job) {
    return root.resolve("outputs").resolve(job);
  }

  /** Has the job's error, if it failed on the pool. */
  public Path error(String job) {
    return root.resolve("errors").resolve(job);
  }

  /** The jobs from one of Spark's test files have names that start so, and end in a number. */
  public static String jobPrefix(String file) {
    return file.replaceFirst("\\.sql$", "").replaceAll("[^A-Za-z0-9]", "_");
  }

  public Path script(String job) {
    return jobs().resolve(job + ".sql");
  }

  public List<String> jobNames() throws IOException {
    return namesIn(jobs()).stream().map(name -> name.replaceFirst("\\.sql$", "")).toList();
  }

  public List<String> tableNames() throws IOException {
    return namesIn(tables());
  }

  public void writeVerdicts(String name, List<Verdict> verdicts) throws IOException {
    JSON.writerWithDefaultPrettyPrinter()
        .writeValue(root.resolve(name + ".json").toFile(), verdicts);
  }

  public List<Verdict> readVerdicts(String name) throws IOException {
    return List.of(JSON.readValue(root.resolve(name + ".json").toFile(), Verdict[].class));
  }

  private static List<String> namesIn(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(Files.createDirectories(folder))) {
      return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
    }
  }
}
