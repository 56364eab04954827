package carpool.metadata.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * How the pool's jobs have used one of a lake's tables lately. It decides whether a copy would pay,
 * and which copies go first, and never which rows are read. See journal/lake-cache.md.
 *
 * @param reads by different queries that shuffled its rows, the newest last
 * @param segmentsUsedAtMillis by the origin id of each segment of its copies
 * @param dropped its copies that have left the catalog, and may still be on the disks
 */
public record LakeUse(
    long usedAtMillis,
    List<Read> reads,
    Map<String, Long> segmentsUsedAtMillis,
    Version version,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Dropped> dropped) {
  public static final LakeUse NONE =
      new LakeUse(0, List.of(), Map.of(), new Version(Map.of(), "", 0, 0, 0, 0), List.of());

  private static final long HOUR_MILLIS = 3_600_000;
  private static final long READS_COUNT_FOR_MILLIS = 8 * 24 * HOUR_MILLIS;
  private static final int MAX_READS = 64;

  /** Files that have outlived this are not rewritten each night. */
  private static final long NIGHT_MILLIS = 36 * HOUR_MILLIS;

  /** Nor are those whose next rewrite comes this much later. */
  private static final long MAX_REWRITE_GAP_MILLIS = 72 * HOUR_MILLIS;

  /** So many whole reads pay for a copy, and for an index of it, that last only one night. */
  private static final double READS_THAT_PAY_NIGHTLY = 4;

  /**
   * @param query is the same when one query is planned again
   * @param bytes about those of the files' columns that it used
   * @param share of the bytes of the files that it read
   */
  public record Read(String query, long bytes, double share, long atMillis) {}

  /**
   * The table since most of it was last rewritten.
   *
   * @param sample the bytes of some of its files, by their keys
   * @param run that took the sample. The rewrites of one run count as one.
   * @param rewrites how many came in a row before it
   * @param reads the sum of the shares of its reads
   * @param earlierReads the same for the version before it
   */
  public record Version(
      Map<String, Long> sample,
      String run,
      long sampledAtMillis,
      int rewrites,
      double reads,
      double earlierReads) {}

  /**
   * @param runs those of the jobs that were unfinished at the drop
   */
  public record Dropped(long bytes, Set<String> runs) {
    public boolean isKeptFor(Set<String> unfinishedRuns) {
      return !Collections.disjoint(runs, unfinishedRuns);
    }
  }

  public LakeUse {
    dropped = dropped == null ? List.of() : List.copyOf(dropped);
  }

  /** Also forgets the earlier drops that the nodes no longer keep. */
  public LakeUse withDropped(long bytes, Set<String> unfinishedRuns, long nowMillis) {
    List<Dropped> kept =
        Stream.concat(dropped.stream(), Stream.of(new Dropped(bytes, Set.copyOf(unfinishedRuns))))
            .filter(it -> it.isKeptFor(unfinishedRuns))
            .toList();
    return new LakeUse(nowMillis, reads, segmentsUsedAtMillis, version, kept);
  }

  public LakeUse withRead(Read read) {
    if (reads.stream().anyMatch(it -> it.query.equals(read.query))) {
      return this;
    }
    List<Read> recent =
        Stream.concat(reads.stream().skip(reads.size() < MAX_READS ? 0 : 1), Stream.of(read))
            .filter(it -> read.atMillis - it.atMillis < READS_COUNT_FOR_MILLIS)
            .toList();
    var next =
        new Version(
            version.sample,
            version.run,
            version.sampledAtMillis,
            version.rewrites,
            version.reads + read.share,
            version.earlierReads);
    return new LakeUse(read.atMillis, recent, segmentsUsedAtMillis, next, dropped);
  }

  /**
   * @param stored all the segments that its copies have now. Any other is forgotten.
   */
  public LakeUse withSegmentsUsed(Set<String> used, Set<String> stored, long nowMillis) {
    var times = new HashMap<>(segmentsUsedAtMillis);
    times.keySet().retainAll(stored);
    used.forEach(id -> times.put(id, nowMillis));
    return new LakeUse(nowMillis, reads, times, version, dropped);
  }

  /**
   * For a query that finds files which have no copy.
   *
   * @param sample of the query's files
   * @param isGone whether the table no longer has the file with that key
   * @param isMostlyCopied whether most of the query's files have copies
   */
  public LakeUse withFiles(
      Map<String, Long> sample,
      Predicate<String> isGone,
      boolean isMostlyCopied,
      String run,
      long nowMillis) {
    long allBytes = version.sample.values().stream().mapToLong(it -> it).sum();
    long goneBytes =
        version.sample.keySet().stream().filter(isGone).mapToLong(version.sample::get).sum();
    long ageMillis = nowMillis - version.sampledAtMillis;
    Version next;
    if (2 * goneBytes > allBytes && !isMostlyCopied) {
      int before = ageMillis < MAX_REWRITE_GAP_MILLIS ? version.rewrites : 0;
      int rewrites = run.equals(version.run) ? before : before + 1;
      next = new Version(sample, run, nowMillis, rewrites, 0, version.reads);
    } else if (allBytes == 0 || isMostlyCopied || ageMillis > NIGHT_MILLIS) {
      next = new Version(sample, run, nowMillis, 0, version.reads, 0);
    } else {
      return this;
    }
    return new LakeUse(nowMillis, reads, segmentsUsedAtMillis, next, dropped);
  }

  /** Whether two queries or more have lately read as much in place as a copy would take. */
  public boolean paysFor(long bytes) {
    return reads.size() > 1 && reads.stream().mapToLong(Read::bytes).sum() >= bytes;
  }

  /** Whether most of it was rewritten two nights running, and too few queries read each version. */
  public boolean changesTooOften() {
    return version.rewrites >= 2
        && Math.max(version.reads, version.earlierReads) < READS_THAT_PAY_NIGHTLY;
  }
}
