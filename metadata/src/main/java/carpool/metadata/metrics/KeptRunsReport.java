package carpool.metadata.metrics;

/**
 * What a stage that shuffles a table had from earlier nights.
 *
 * @param whyNotKept null if its runs are kept. It completes "it is not kept because".
 * @param reusedChunks those of its {@code chunks} that it did not have to shuffle
 * @param reusedBytes of the runs that it read in their place
 * @param index null unless the runs are an index's, which this names as users do
 */
public record KeptRunsReport(
    String whyNotKept, int chunks, int reusedChunks, long reusedBytes, String index) {
  public static KeptRunsReport notKept(String why) {
    return new KeptRunsReport(why, 0, 0, 0, null);
  }

  /** For a reader. */
  public String describe() {
    if (whyNotKept != null) {
      return "not kept: " + whyNotKept;
    }
    if (index != null) {
      return "index %s had %d of %d chunks".formatted(index, reusedChunks, chunks);
    }
    return reusedChunks == 0
        ? "kept for the next night"
        : "%d of %d chunks from kept runs".formatted(reusedChunks, chunks);
  }
}
