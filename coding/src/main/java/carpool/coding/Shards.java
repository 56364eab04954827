package carpool.coding;

import java.util.ArrayList;
import java.util.List;

/**
 * Divides the chunks of one load among loaders that do not talk to each other. Each cuts the whole
 * load alike and fills its own stretch of the result. So the batches get their shares, and there is
 * at most one more chunk for each loader, if the loaders have about as many rows each.
 */
public final class Shards {
  private Shards() {}

  /**
   * The cuts of stretch {@code index} of {@code count} equal ones, scaled to exactly {@code rows}.
   *
   * @param whole at least {@code count} rows, unless {@code rows} is 0
   */
  public static List<Cut> stretch(List<Cut> whole, int index, int count, long rows) {
    long allRows = whole.stream().mapToLong(Cut::rows).sum();
    long from = allRows * index / count;
    long to = allRows * (index + 1) / count;
    List<Batch> chunks = new ArrayList<>();
    long start = 0;
    for (Cut cut : whole) {
      long overlap = Math.min(to, start + cut.rows()) - Math.max(from, start);
      if (overlap > 0) {
        chunks.add(new Batch(cut.holders(), (double) overlap / (to - from)));
      }
      start += cut.rows();
    }
    return Chunking.toRows(chunks, rows);
  }
}
