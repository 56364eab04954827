package carpool.coding;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** Cuts a table into chunks, without regard to any key, so that each batch gets its share. */
public final class Chunking {
  public static final long MAX_CHUNK_BYTES = 48L << 20;

  /** Smaller pieces compress worse, so a batch is not divided into chunks below this size. */
  static final long SMALL_CHUNK_BYTES = 1_500_000;

  /** At a lower r, {@link Mappers} gains almost nothing from more chunks to a batch. */
  private static final int CHUNKS_PER_BATCH = 2;

  /** A chunk is mapped by one thread, and a small pool's few batches would leave cores idle. */
  private static final int CHUNKS_PER_NODE = 12;

  private static final int CONTROL_BYTES_PER_CHUNK_AND_NODE = 100;
  private static final int TYPICAL_ROW_BYTES = 25;
  private static final int MIN_MEAN_BATCH_ROWS = 250;
  private static final int TINY_TABLE_CHUNK_ROWS = 1_000;
  private static final int TINY_TABLE_CHUNKS_PER_NODE = 2;

  private Chunking() {}

  /**
   * Consecutive runs of the table's rows: none empty, together all of them. The batches come in an
   * order scattered by {@code seed}, so that what follows file order (time, mostly) is spread over
   * all nodes. A table too small to fill the layout's batches gets a few equal chunks instead.
   *
   * @param bytes an estimate of the table's stored size; rows are taken to be equally large
   */
  public static List<Cut> cut(Layout layout, long rows, long bytes, long seed) {
    if (rows == 0) {
      return List.of();
    }
    if (layout.family() == Family.MIRRORED) {
      return new MirroredChunking(layout, rows, bytes).cut(seed);
    }
    Random random = new Random(seed);
    List<Batch> batches = layout.batches();
    int nodes = layout.members().size();
    boolean fillsEveryBatch =
        rows / batches.size() >= MIN_MEAN_BATCH_ROWS
            && bytes / batches.size() >= 2 * controlBytes(nodes);
    List<Batch> chunks =
        fillsEveryBatch
            ? divide(batches, bytes, wantedChunkBytes(batches.size(), bytes, nodes))
            : sample(batches, fewChunks(rows, bytes, nodes), random);
    Collections.shuffle(chunks, random);
    return toRows(chunks, rows);
  }

  /**
   * The holders, in another pod's layout, of chunks that were cut for {@code cutFor}. Chunks and
   * batches are each laid end to end, those of large batches first, and a chunk goes to the batch
   * that lies under its middle. So a layout of the same shape gets exactly its shares, and any
   * other gets them to within a chunk.
   */
  public static List<List<Integer>> holdersIn(
      Layout layout, Layout cutFor, List<Cut> cuts, long seed) {
    Map<List<Integer>, Integer> ranks = new HashMap<>();
    largestFirst(cutFor, seed).forEach(batch -> ranks.put(batch.holders(), ranks.size()));
    List<Integer> inOrder =
        IntStream.range(0, cuts.size())
            .boxed()
            .sorted(Comparator.comparing(i -> ranks.get(cuts.get(i).holders())))
            .toList();
    return deal(layout, cuts.stream().mapToLong(Cut::rows).toArray(), inOrder, seed);
  }

  /**
   * Holders for runs of rows that must stay whole. Each batch gets its share to within a run, and
   * neighbours are scattered. A cut's rows are its run's size.
   */
  public static List<Cut> place(Layout layout, long[] sizes, long seed) {
    List<Integer> scattered = new ArrayList<>(IntStream.range(0, sizes.length).boxed().toList());
    Collections.shuffle(scattered, new Random(seed));
    List<List<Integer>> holders = deal(layout, sizes, scattered, seed);
    return IntStream.range(0, sizes.length)
        .mapToObj(i -> new Cut(sizes[i], holders.get(i)))
        .toList();
  }

  private static List<List<Integer>> deal(
      Layout layout, long[] sizes, List<Integer> inOrder, long seed) {
    double rows = Arrays.stream(sizes).sum();
    List<List<Integer>> holders = new ArrayList<>(Collections.nCopies(sizes.length, null));
    Iterator<Batch> batches = largestFirst(layout, seed).iterator();
    Batch batch = batches.next();
    double batchEnd = batch.share();
    long startRow = 0;
    for (int chunk : inOrder) {
      double middle = (startRow + sizes[chunk] / 2.0) / rows;
      while (batchEnd < middle && batches.hasNext()) {
        batch = batches.next();
        batchEnd += batch.share();
      }
      holders.set(chunk, batch.holders());
      startRow += sizes[chunk];
    }
    return holders;
  }

  /** Equal batches are scattered, or taking every nth of them could miss a node. */
  private static List<Batch> largestFirst(Layout layout, long seed) {
    List<Batch> batches = new ArrayList<>(layout.batches());
    Collections.shuffle(batches, new Random(seed));
    batches.sort(Comparator.comparingDouble(Batch::share).reversed());
    return batches;
  }

  /** About how many chunks {@link #cut} makes of a table with many rows, without making them. */
  public static double estimateCount(Layout layout, long bytes) {
    if (layout.family() == Family.MIRRORED) {
      return new MirroredChunking(layout, bytes / TYPICAL_ROW_BYTES, bytes).estimateCount();
    }
    double batches = layout.batchCount();
    int nodes = layout.members().size();
    if (bytes / batches < 2 * controlBytes(nodes)) {
      return fewChunks(Long.MAX_VALUE, bytes, nodes);
    }
    // Each batch rounds its parts up for the largest size, and down for the wanted one.
    double needed = (double) bytes / MAX_CHUNK_BYTES + batches / 2;
    double wanted = (double) bytes / wantedChunkBytes((int) batches, bytes, nodes) - batches / 2;
    return Math.max(batches, Math.max(needed, wanted));
  }

  /** What one chunk costs on the link in every shuffle, however little it holds. */
  public static long controlBytes(int nodes) {
    return (long) CONTROL_BYTES_PER_CHUNK_AND_NODE * nodes;
  }

  static List<Batch> divide(List<Batch> batches, long bytes, long wantedBytes) {
    List<Batch> chunks = new ArrayList<>();
    for (Batch batch : batches) {
      double batchBytes = batch.share() * bytes;
      double needed = Math.ceil(batchBytes / MAX_CHUNK_BYTES);
      int parts = (int) Math.max(needed, Math.floor(batchBytes / wantedBytes));
      chunks.addAll(Collections.nCopies(parts, new Batch(batch.holders(), batch.share() / parts)));
    }
    return chunks;
  }

  static long wantedChunkBytes(int batches, long bytes, int nodes) {
    int wanted = Math.max(CHUNKS_PER_BATCH * batches, CHUNKS_PER_NODE * nodes);
    return Math.max(SMALL_CHUNK_BYTES, bytes / wanted);
  }

  private static int fewChunks(long rows, long bytes, int nodes) {
    long useful = Math.max((long) TINY_TABLE_CHUNKS_PER_NODE * nodes, bytes / SMALL_CHUNK_BYTES);
    long needed = bytes / MAX_CHUNK_BYTES + 1;
    return Math.toIntExact(Math.max(needed, Math.min(useful, rows / TINY_TABLE_CHUNK_ROWS)));
  }

  /** Systematic sampling: each batch's expected number of chunks is its share of them. */
  static List<Batch> sample(List<Batch> batches, int count, Random random) {
    List<Batch> scattered = new ArrayList<>(batches);
    Collections.shuffle(scattered, random);
    List<Batch> chunks = new ArrayList<>();
    double reached = 0;
    for (Batch batch : scattered) {
      reached += batch.share() * count;
      while (chunks.size() + 0.5 < reached) {
        chunks.add(new Batch(batch.holders(), 1.0 / count));
      }
    }
    return chunks;
  }

  /** Rounds the boundaries, not the sizes, so that errors do not add up. */
  static List<Cut> toRows(List<Batch> chunks, long rows) {
    List<Cut> cuts = new ArrayList<>();
    double reached = 0;
    long start = 0;
    for (int i = 0; i < chunks.size(); i++) {
      reached += chunks.get(i).share();
      long end = i == chunks.size() - 1 ? rows : Math.min(rows, Math.round(reached * rows));
      if (end > start) {
        cuts.add(new Cut(end - start, chunks.get(i).holders()));
        start = end;
      }
    }
    return cuts;
  }
}
