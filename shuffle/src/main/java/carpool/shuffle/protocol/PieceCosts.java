package carpool.shuffle.protocol;

/** What a daemon's heap takes to know where each piece is, even an empty one. */
public final class PieceCosts {
  public static final int MAPPED_BYTES = 32;
  public static final int RECEIVED_BYTES = 36;

  /** For the error of a stage whose pieces do not fit. */
  public static final String ADVICE =
      "Use fewer partitions (spark.sql.shuffle.partitions, repartition or --reducers), or give the"
          + " daemons a larger heap with -Xmx in CARPOOL_DAEMON_OPTS";

  private PieceCosts() {}
}
