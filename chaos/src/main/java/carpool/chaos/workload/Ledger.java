package carpool.chaos.workload;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;

/**
 * Rows that let a job audit its own input. A parcel has four rows, far apart, whose random seals
 * add up to zero: lose, repeat or change any, and they don't. Parcels and ids have no gaps.
 */
record Ledger(long firstParcel, int parcels) {
  static final String SCHEMA = "id BIGINT, parcel BIGINT, seal BIGINT";
  static final int ROWS_A_PARCEL = 4;
  private static final long MAX_SEAL = 1L << 50;

  long rows() {
    return (long) parcels * ROWS_A_PARCEL;
  }

  /** What the programs print when they have read it. */
  String census() {
    return rows() + " rows of " + parcels + " parcels";
  }

  /** Replaces the folder's files of JSON lines. */
  void write(Path folder) throws IOException {
    Files.createDirectories(folder);
    var random = new SplittableRandom(firstParcel);
    long[] balances = new long[parcels];
    for (int leg = 0; leg < ROWS_A_PARCEL; leg++) {
      try (Writer out = Files.newBufferedWriter(folder.resolve(leg + ".json"))) {
        for (int i = 0; i < parcels; i++) {
          long seal = leg < ROWS_A_PARCEL - 1 ? random.nextLong(1, MAX_SEAL) : -balances[i];
          balances[i] += seal;
          long parcel = firstParcel + i;
          long id = parcel * ROWS_A_PARCEL + leg;
          out.write("{\"id\":" + id + ",\"parcel\":" + parcel + ",\"seal\":" + seal + "}\n");
        }
      }
    }
  }
}
