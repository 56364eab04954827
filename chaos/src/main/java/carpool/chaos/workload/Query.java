package carpool.chaos.workload;

/**
 * A job on {@link Ledger} rows.
 *
 * @param name the same for the same answer
 * @param rows how many it must give
 */
public record Query(String name, String text, long rows) {
  /** What a job fails with when a parcel's rows don't balance. */
  public static final String ALARM = "UNBALANCED_PARCEL";

  private static final int BUCKETS = 500;
  private static final int HEAVY_ROWS = 600_000;

  /** An output as large as the table. */
  static Query audit(String name, String table, long rows) {
    return new Query(name, audited(table), rows);
  }

  /** It shares its first shuffle with {@link #audit}, and has a second. */
  static Query buckets(String table, int edition) {
    int buckets = BUCKETS + edition;
    String text =
        "SELECT parcel %% %d AS bucket, count(*) AS n, max(seal) AS top FROM (%s) GROUP BY 1";
    return new Query("buckets " + buckets, text.formatted(buckets, audited(table)), buckets);
  }

  /** A join of two shuffles, and a global sort. */
  static Query pairs(String table, long rows) {
    String text =
        """
        SELECT /*+ MERGE(b) */ a.id, a.seal - b.seal AS step FROM %1$s a JOIN %1$s b ON a.id + 1 = b.id
        WHERE a.id %% 2 = 0 ORDER BY step, id""";
    return new Query("pairs", text.formatted(table), rows / 2);
  }

  /** Two requests and their replies. A row that gets another row's reply raises the alarm. */
  static Query replied(String table, long rows) {
    String text =
        """
        SET spark.carpool.replies.minRows = 0;
        SELECT id, parcel,
          CASE WHEN max(id %% %1$d) OVER (PARTITION BY id %% %1$d) = id %% %1$d THEN seal
            ELSE raise_error('%2$s') END AS seal
        FROM (%3$s)""";
    return new Query("replied", text.formatted(BUCKETS, ALARM, audited(table)), rows);
  }

  /**
   * No two runs of a mapper route its rows alike. Yet the answer is fixed, as long as all reducers
   * read the same run of each.
   */
  static Query dice(String table) {
    String text =
        """
        SELECT /*+ REPARTITION(1) */ parcel %% %d AS bucket, count(*) AS n, sum(id) AS ids,
          CASE WHEN sum(seal) = 0 THEN 0 ELSE raise_error('%s') END AS balance
        FROM (
          SELECT *, row_number() OVER (PARTITION BY die ORDER BY id) AS turn
          FROM (SELECT *, substr(reflect('java.util.UUID', 'randomUUID'), 1, 3) AS die FROM %s))
        WHERE turn > 0 GROUP BY 1 SORT BY bucket""";
    return new Query("dice", text.formatted(BUCKETS, ALARM, table), BUCKETS);
  }

  /**
   * A row for each hundred parcels, in one sorted file. Any segment more or less changes the count.
   *
   * @param counts a table of text whose numbers are added up in each row
   */
  static Query ranges(String table, int parcels, String counts) {
    String text =
        """
        SELECT /*+ REPARTITION(1) */ parcel DIV 100 AS hundred, count(*) AS n, max(seal) AS top,
          (SELECT sum(CAST(trim(value) AS BIGINT)) FROM %s) AS counted
        FROM (%s) GROUP BY 1 SORT BY hundred""";
    return new Query("ranges", text.formatted(counts, audited(table)), parcels / 100);
  }

  /** Shuffles some 20 MB however small the table is, which is enough for P6 to be judged. */
  static Query heavy(String table, long rows) {
    String text =
        """
        SELECT count(*) AS n, max(hash) AS top FROM (
          SELECT DISTINCT unhex(sha2(concat(id, '/', copy), 256)) AS hash
          FROM %s LATERAL VIEW explode(sequence(1, %d)) AS copy)""";
    return new Query("heavy", text.formatted(table, (HEAVY_ROWS - 1) / rows + 1), 1);
  }

  /** In a night with {@link #audit}, the two share a shuffle by stripes. */
  static Query sorted(String table, long rows) {
    return new Query(
        "sorted", "SELECT id, parcel, seal FROM %s ORDER BY parcel, id".formatted(table), rows);
  }

  /**
   * Its window does not read the seals, which are most of the bytes, so it gets a reply. Its key is
   * an expression, or it would read the table's index by parcel instead.
   */
  static Query numbered(String table, long rows) {
    String text =
        """
        SELECT id, parcel, seal,
          CASE WHEN row_number() OVER (PARTITION BY -parcel ORDER BY id) = id %% %d + 1 THEN 0
            ELSE raise_error('%s') END AS misplaced
        FROM %s""";
    return new Query("numbered", text.formatted(Ledger.ROWS_A_PARCEL, ALARM, table), rows);
  }

  /** Each even row is joined to the table's first, and each odd one to the row before it. */
  static Query hotJoin(String table, long firstId, long rows) {
    String text =
        """
        SELECT a.id, (a.seal - b.seal) %% 1000 AS step
        FROM (SELECT *, IF(id %% 2 = 0, %2$d, id - 1) AS other FROM %1$s) a
        JOIN (SELECT * FROM %1$s WHERE id %% 2 = 0) b ON a.other = b.id""";
    return new Query("hot_join", text.formatted(table, firstId), rows);
  }

  /**
   * All even rows have one key. The threshold is lowered, since it would need 5 million of them.
   */
  static Query hotWindow(String table, long firstId, long rows) {
    String text =
        """
        SET spark.carpool.hotKeys.minRows = 50000;
        SELECT id, lag(seal %% 1000) OVER w AS earlier,
          CASE WHEN row_number() OVER w = IF(key < 0, id - %d, id %% %d) DIV 2 + 1 THEN 0
            ELSE raise_error('%s') END AS misplaced
        FROM (SELECT *, IF(id %% 2 = 0, -1, parcel) AS key FROM %s)
        WINDOW w AS (PARTITION BY key ORDER BY id)""";
    return new Query(
        "hot_window", text.formatted(firstId, Ledger.ROWS_A_PARCEL, ALARM, table), rows);
  }

  private static String audited(String table) {
    return """
        SELECT id, parcel,
          CASE WHEN sum(seal) OVER w = 0 AND count(*) OVER w = %d THEN seal ELSE raise_error('%s') END AS seal
        FROM %s WINDOW w AS (PARTITION BY parcel)"""
        .formatted(Ledger.ROWS_A_PARCEL, ALARM, table);
  }
}
