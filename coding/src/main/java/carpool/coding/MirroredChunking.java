package carpool.coding;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Cuts rows into chunks for a mirrored layout.
 *
 * <p>A chunk's rows for one owning pair are encoded together as a piece, and small pieces compress
 * badly, so chunks should be few. But coding needs the batches to be filled evenly. It loses
 * nothing as long as no batch of a group is further ahead than the two others together, which
 * leaves small appends room to fill the batches in turn. See journal/mirrored-tables.md for the
 * figures.
 *
 * <p>Sizes are given as the rows of a <em>round</em>: one chunk for every batch, each by its share.
 */
public final class MirroredChunking {
  /** With smaller pieces, a table costs less uncoded in a few large chunks than coded. */
  private static final int MIN_PIECE_ROWS = 15;

  /** A table that is appended to will grow, so its appends make no smaller pieces than this. */
  private static final int MIN_APPENDED_PIECE_ROWS = 100;

  /** Larger pieces compress only a little better. */
  private static final int AMPLE_PIECE_ROWS = 2_000;

  /** The rows of an append's round, as a multiple of the rows in the whole table. */
  private static final double ROUND_TO_TABLE = 1.25;

  /** A table that cannot fill every batch has one chunk for each node, but none smaller. */
  private static final int MIN_SPARSE_CHUNK_ROWS = 1_000;

  private static final int MIN_MEAN_CHUNK_ROWS = 250;

  /** A chunk is mapped by one thread, and a small pod's few batches would leave cores idle. */
  private static final int CHUNKS_PER_NODE = 6;

  /** Batches that are within this part of a chunk of each other count as equally full. */
  private static final double FULLNESS_STEP = 0.125;

  private final Layout layout;
  private final long rows;
  private final long bytes;

  /**
   * @param bytes an estimate of the stored size of these rows
   */
  public MirroredChunking(Layout layout, long rows, long bytes) {
    if (layout.family() != Family.MIRRORED) {
      throw new IllegalArgumentException("not a mirrored layout: " + layout.family());
    }
    this.layout = layout;
    this.rows = rows;
    this.bytes = bytes;
  }

  /** For a new table: consecutive runs of the rows, none empty and together all of them. */
  public List<Cut> cut(long seed) {
    List<Batch> order = inEvenOrder(layout, seed);
    return toCuts(fillsEveryBatch() ? order : order.subList(0, sparseChunkCount()));
  }

  /**
   * For rows that join a table. They go to the batches that are furthest behind, or to all if they
   * are many.
   *
   * @param stored the table's chunks so far, with their holders
   * @param seed should differ from one append to the next
   */
  public List<Cut> cutAppended(List<Cut> stored, long seed) {
    long storedRows = stored.stream().mapToLong(Cut::rows).sum();
    if (storedRows == 0 || rows == 0) {
      return cut(seed);
    }
    double roundRows = appendedRoundRows(storedRows + rows);
    List<Batch> order = inEvenOrder(layout, seed);
    if (rows * ROUND_TO_TABLE >= roundRows) {
      return toCuts(order);
    }
    Map<List<Integer>, Long> rowsByBatch = rowsByBatch(stored);
    order.sort(
        Comparator.comparingLong(
            batch -> {
              double fullness = rowsByBatch.getOrDefault(batch.holders(), 0L) / batch.share();
              return Math.round(fullness / (roundRows * FULLNESS_STEP));
            }));
    int count = 0;
    for (double taken = 0; taken < rows && count < order.size(); count++) {
      taken += order.get(count).share() * roundRows;
    }
    return toCuts(order.subList(0, count));
  }

  /** Whether the rows are so many that it is no loss to give every batch its share of them. */
  public boolean isAmple() {
    return rows >= ampleRoundRows(layout);
  }

  /** About how many chunks {@link #cut} makes, without making them. */
  public double estimateCount() {
    double batches = fillsEveryBatch() ? layout.batchCount() : sparseChunkCount();
    double needed = (double) bytes / Chunking.MAX_CHUNK_BYTES + batches / 2;
    return Math.max(batches, Math.max(needed, (double) bytes / wantedChunkBytes() - batches / 2));
  }

  /** The rows of a round whose pieces compress about as well as any. */
  static long ampleRoundRows(Layout layout) {
    return roundRows(layout, AMPLE_PIECE_ROWS);
  }

  private static long roundRows(Layout layout, int pieceRows) {
    return (long) layout.batchCount() * layout.lanes().size() * pieceRows;
  }

  private boolean fillsEveryBatch() {
    return rows >= roundRows(layout, MIN_PIECE_ROWS)
        && rows >= layout.batchCount() * MIN_MEAN_CHUNK_ROWS;
  }

  private int sparseChunkCount() {
    long wanted = Math.min(layout.members().size(), rows / MIN_SPARSE_CHUNK_ROWS);
    long needed = bytes / Chunking.MAX_CHUNK_BYTES + 1;
    return (int) Math.min(layout.batchCount(), Math.max(needed, wanted));
  }

  private double appendedRoundRows(long tableRows) {
    double grown = Math.max(ROUND_TO_TABLE * tableRows, roundRows(layout, MIN_APPENDED_PIECE_ROWS));
    double ofFullChunks = layout.batchCount() * Chunking.MAX_CHUNK_BYTES / rowBytes();
    return Math.min(grown, Math.min(ampleRoundRows(layout), ofFullChunks));
  }

  private Map<List<Integer>, Long> rowsByBatch(List<Cut> stored) {
    PairIndex index = new PairIndex(layout.pairs());
    Map<List<Integer>, Long> rowsByBatch = new HashMap<>();
    for (Cut chunk : stored) {
      List<Integer> holders = layout.nodesOfLanes(index.batchOf(chunk.holders(), node -> true));
      rowsByBatch.merge(holders.stream().sorted().toList(), chunk.rows(), Long::sum);
    }
    return rowsByBatch;
  }

  /** Gives all the rows to these batches, in proportion to their shares. */
  private List<Cut> toCuts(List<Batch> batches) {
    double total = batches.stream().mapToDouble(Batch::share).sum();
    List<Batch> scaled =
        batches.stream().map(batch -> new Batch(batch.holders(), batch.share() / total)).toList();
    return Chunking.toRows(Stripes.deal(scaled, Math.max(1, bytes), wantedChunkBytes()), rows);
  }

  /** A batch is divided for the cores' sake only while its pieces stay ample. */
  private long wantedChunkBytes() {
    double ample = rowBytes() * AMPLE_PIECE_ROWS * layout.lanes().size();
    long forCores = bytes / ((long) CHUNKS_PER_NODE * layout.members().size());
    return Math.max(Chunking.SMALL_CHUNK_BYTES, Math.max(forCores, (long) ample));
  }

  private double rowBytes() {
    return Math.max(1.0, bytes) / Math.max(1, rows);
  }

  /**
   * The batches as the games of a round-robin tournament: every pair comes once before any comes
   * again. So any run of the rows, such as an hour of a log, is spread over the nodes.
   */
  static List<Batch> inEvenOrder(Layout layout, long seed) {
    Random random = new Random(seed);
    int count = layout.lanes().size();
    List<Integer> seats = shuffled(count, random);
    List<Integer> turns = shuffled(count, random);
    List<Batch> batches = layout.overPairs().batches();
    return batches.stream()
        .sorted(
            Comparator.comparingInt(
                    (Batch batch) ->
                        turns.get(batch.holders().stream().mapToInt(seats::get).sum() % count))
                .thenComparingInt(batch -> seats.get(batch.holders().get(0))))
        .map(batch -> new Batch(layout.nodesOfLanes(batch.holders()), batch.share()))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static List<Integer> shuffled(int count, Random random) {
    List<Integer> numbers = new ArrayList<>(IntStream.range(0, count).boxed().toList());
    Collections.shuffle(numbers, random);
    return numbers;
  }
}
