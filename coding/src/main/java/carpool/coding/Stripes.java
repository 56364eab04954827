package carpool.coding;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Cuts a table of partition folders so that a job which reads only some of them is still balanced
 * and codes well. A stripe is a folder, or as many neighbouring ones as it takes to give each batch
 * a chunk of useful size. Every stripe is dealt to all batches, in the same order, so any run of
 * rows as long as a stripe has each batch's share. See journal/partition-folders.md.
 */
public final class Stripes {
  /**
   * More chunks cost every job, and larger ones cost the jobs that want only a few folders. The sum
   * is least when their size grows with the square root of the table's: 0.5 MB in a table of 1 GB.
   */
  private static final double CHUNK_COST_BYTES = 250;

  private static final long MIN_CHUNK_BYTES = 32_000;

  /** How many batches compete for each place in the order. */
  private static final int LOOKAHEAD = 64;

  private Stripes() {}

  /**
   * As {@link Chunking#cut}, which a table too small for one stripe is left to.
   *
   * @param folderRows in the table's order
   */
  public static List<Cut> cut(Layout layout, long[] folderRows, long bytes, long seed) {
    long rows = sum(folderRows);
    if (bytes < layout.batchCount() * MIN_CHUNK_BYTES) {
      return Chunking.cut(layout, rows, bytes, seed);
    }
    double rowBytes = (double) bytes / rows;
    double chunkBytes = Math.max(MIN_CHUNK_BYTES, Math.sqrt(bytes * CHUNK_COST_BYTES));
    chunkBytes = Math.min(chunkBytes, Chunking.MAX_CHUNK_BYTES);
    long leastRows = (long) Math.ceil(layout.batchCount() * chunkBytes / rowBytes);
    if (layout.family() == Family.MIRRORED) {
      leastRows = Math.max(leastRows, MirroredChunking.ampleRoundRows(layout));
      return stripes(folderRows, leastRows).stream()
          .map(count -> new MirroredChunking(layout, count, Math.round(count * rowBytes)))
          .flatMap(stripe -> stripe.cut(seed).stream())
          .toList();
    }
    List<Batch> order = inEvenOrder(layout, new Random(seed));
    List<Cut> cuts = new ArrayList<>();
    for (long stripeRows : stripes(folderRows, leastRows)) {
      long stripeBytes = Math.round(stripeRows * rowBytes);
      long wanted = Chunking.wantedChunkBytes(order.size(), stripeBytes, layout.members().size());
      List<Batch> chunks = deal(order, stripeBytes, Math.max(wanted, 2 * (long) chunkBytes));
      cuts.addAll(Chunking.toRows(chunks, stripeRows));
    }
    return cuts;
  }

  /**
   * For folders that join a table. If they are too small for a stripe they go to some batches only,
   * or a year of them would be a great many tiny chunks.
   *
   * @param seed must differ from one append to the next
   */
  public static List<Cut> cutAppended(Layout layout, long[] folderRows, long bytes, long seed) {
    long count = Math.max(1, bytes / MIN_CHUNK_BYTES);
    if (count >= layout.batchCount()) {
      return cut(layout, folderRows, bytes, seed);
    }
    Random random = new Random(seed);
    return Chunking.toRows(Chunking.sample(layout.batches(), (int) count, random), sum(folderRows));
  }

  /** The rows of each. What is left at the end joins the last. */
  private static List<Long> stripes(long[] folderRows, long leastRows) {
    List<Long> stripes = new ArrayList<>();
    long open = 0;
    long left = sum(folderRows);
    for (long rows : folderRows) {
      open += rows;
      left -= rows;
      if (open >= leastRows && left >= leastRows) {
        stripes.add(open);
        open = 0;
      }
    }
    stripes.add(open);
    return stripes;
  }

  /**
   * Each next batch is on the nodes that are furthest behind, so a part of a stripe is even too.
   */
  private static List<Batch> inEvenOrder(Layout layout, Random random) {
    List<Batch> order = new ArrayList<>(layout.batches());
    Collections.shuffle(order, random);
    Map<Integer, Double> shares = layout.heldShares();
    Map<Integer, Double> dealt = new HashMap<>();
    for (int place = 0; place < order.size(); place++) {
      Comparator<Integer> behind =
          Comparator.comparingDouble(i -> progress(order.get(i), dealt, shares));
      int end = Math.min(order.size(), place + LOOKAHEAD);
      Collections.swap(order, place, IntStream.range(place, end).boxed().min(behind).orElseThrow());
      Batch next = order.get(place);
      next.holders().forEach(node -> dealt.merge(node, next.share(), Double::sum));
    }
    return order;
  }

  /** How much of their shares the batch's holders would have halfway through it. */
  private static double progress(
      Batch batch, Map<Integer, Double> dealt, Map<Integer, Double> shares) {
    return batch.holders().stream()
        .mapToDouble(node -> (dealt.getOrDefault(node, 0.0) + batch.share() / 2) / shares.get(node))
        .sum();
  }

  /** A batch that has several chunks gets them at even intervals, not one after the other. */
  static List<Batch> deal(List<Batch> order, long bytes, long wantedChunkBytes) {
    record Placed(double at, Batch chunk) {}
    List<Placed> placed = new ArrayList<>();
    double reached = 0;
    for (Batch batch : order) {
      List<Batch> chunks = Chunking.divide(List.of(batch), bytes, wantedChunkBytes);
      for (int i = 0; i < chunks.size(); i++) {
        placed.add(new Placed((reached + i) / chunks.size(), chunks.get(i)));
      }
      reached += batch.share();
    }
    return placed.stream()
        .sorted(Comparator.comparingDouble(Placed::at))
        .map(Placed::chunk)
        .toList();
  }

  private static long sum(long[] rows) {
    return Arrays.stream(rows).sum();
  }
}
