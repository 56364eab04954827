package carpool.cli.demo;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;

/** A made-up log of parcel scans, the same every time, and some jobs that read it. */
final class DemoData {
  static final String TABLE = "scans";
  static final String SCHEMA =
      "parcel BIGINT, scanned_at BIGINT, depot INT, event STRING, grams INT, scanner BIGINT";
  static final List<String> JOBS = List.of("depot_dwell", "scanner_pace", "weight_disputes");

  private static final List<String> EVENTS =
      List.of("PICKUP", "ARRIVE", "SORT", "DEPART", "DELIVER");
  private static final int FILES = 8;
  private static final int SCANS_PER_PARCEL = 8;
  private static final int DEPOTS = 600;
  private static final int FOUR_WEEKS_SECONDS = 28 * 86_400;

  private DemoData() {}

  /** Writes files of JSON lines. A parcel's scans are scattered over all of them. */
  static void writeScans(Path folder, int rows) throws IOException {
    Files.createDirectories(folder);
    var random = new SplittableRandom(1);
    for (int file = 0; file < FILES; file++) {
      try (Writer out = Files.newBufferedWriter(folder.resolve("scans-" + file + ".json"))) {
        for (int row = file; row < rows; row += FILES) {
          out.write(scan(random, 1 + rows / SCANS_PER_PARCEL));
        }
      }
    }
  }

  static void writeJobs(Path folder) throws IOException {
    Files.createDirectories(folder);
    for (String job : JOBS) {
      try (var sql = DemoData.class.getResourceAsStream(job + ".sql")) {
        Files.copy(sql, folder.resolve(job + ".sql"));
      }
    }
  }

  private static String scan(SplittableRandom random, int parcels) {
    int depot = random.nextInt(DEPOTS);
    return ("{\"parcel\":" + random.nextInt(parcels))
        + (",\"scanned_at\":" + random.nextInt(FOUR_WEEKS_SECONDS))
        + (",\"depot\":" + depot)
        + (",\"event\":\"" + EVENTS.get(random.nextInt(EVENTS.size())) + "\"")
        + (",\"grams\":" + random.nextInt(100, 30_000))
        + (",\"scanner\":" + (depot * 1000L + random.nextInt(100)) + "}\n");
  }
}
