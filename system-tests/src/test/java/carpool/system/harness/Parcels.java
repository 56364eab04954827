package carpool.system.harness;

import java.nio.file.Path;

/** A table that does not compress, and a job that must shuffle all of it for a small answer. */
public final class Parcels {
  private Parcels() {}

  /** One key has {@code hotPercent} of the rows; each of the others has about eight. */
  public static Path table(Oracle oracle, String name, int rows, int hotPercent) {
    return oracle.makeTable(
        name,
        """
        SELECT i AS id, (hash(i + (1::BIGINT << 40)) >> 8)::BIGINT AS seal,
          CASE WHEN hash(i + (1::BIGINT << 41)) %% 100 < %d THEN -1 ELSE (hash(i) %% %d)::BIGINT END AS parcel
        FROM range(%d) t(i)"""
            .formatted(hotPercent, rows / 8, rows));
  }

  /** Any row that is lost, repeated or changed on the way changes this answer. */
  public static String job(String table) {
    return """
        SELECT parcel %% 100 AS bucket, count(*) AS scans, sum(seal %% 1000003 * position) AS checksum
        FROM (SELECT parcel, seal, row_number() OVER (PARTITION BY parcel ORDER BY id) %% 97 + 1 AS position FROM %s)
        GROUP BY 1"""
        .formatted(table);
  }

  /** It broadcasts about 3 MB, and shuffles next to nothing else. */
  public static String broadcastJoin(String table) {
    return broadcastJoin(table, "id % 3 = 0 AND id < 1200000");
  }

  /** It broadcasts the rows that meet the condition. */
  public static String broadcastJoin(String table, String condition) {
    return """
        SELECT /*+ BROADCAST(few) */ count(*) AS scans, max(few.seal - many.seal) AS gap
        FROM %1$s many JOIN (SELECT * FROM %1$s WHERE %2$s) few ON many.id = few.id + 1"""
        .formatted(table, condition);
  }
}
