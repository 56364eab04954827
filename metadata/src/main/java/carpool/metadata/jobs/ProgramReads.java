package carpool.metadata.jobs;

import carpool.metadata.catalog.Segment;
import carpool.metadata.catalog.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What a program saw of the tables and files that changed while it ran. Its reference must see the
 * same at each step, and the pool has only what was left at the end.
 *
 * @param tables for each name that it changed, the table before its first change and after each one
 * @param segments of those tables: some that it saved itself, and those that have no rows
 * @param copies for each way in which it read files, the table that they were loaded as each time,
 *     or an empty string. Likewise for each path that a save needed to be new, whether it was
 *     taken, and for each table or database, which changes it made.
 */
public record ProgramReads(
    Map<String, List<Version>> tables, List<Segment> segments, Map<String, List<String>> copies) {
  public static final ProgramReads NONE = new ProgramReads(Map.of(), List.of(), Map.of());

  /**
   * @param outline the table without its segments, or null if no table had that name
   * @param sharedIds once compacted, how many ids of the version before go ahead of its own
   * @param sharesOutline once compacted, whether it has the outline of the version before
   */
  public record Version(
      Table outline, List<String> segmentIds, int sharedIds, boolean sharesOutline) {
    public Version(Table outline, List<String> segmentIds) {
      this(outline, segmentIds, 0, false);
    }

    private Version without(Version before) {
      int shared = 0;
      while (shared < Math.min(segmentIds.size(), before.segmentIds.size())
          && segmentIds.get(shared).equals(before.segmentIds.get(shared))) {
        shared++;
      }
      boolean isSame = Objects.equals(outline, before.outline);
      List<String> own = segmentIds.subList(shared, segmentIds.size());
      return new Version(isSame ? null : outline, own, shared, isSame);
    }

    private Version with(Version before) {
      List<String> ids = joined(before.segmentIds.subList(0, sharedIds), segmentIds);
      return new Version(sharesOutline ? before.outline : outline, ids);
    }
  }

  /** For the job's record: each version leaves out what it shares with the one before. */
  public ProgramReads compacted() {
    return withVersions((whole, done, i) -> whole.get(i).without(whole.get(i - 1)));
  }

  /** Undoes {@link #compacted}. */
  public ProgramReads expanded() {
    return withVersions((compact, done, i) -> compact.get(i).with(done.get(i - 1)));
  }

  private interface Step {
    Version apply(List<Version> given, List<Version> done, int index);
  }

  private ProgramReads withVersions(Step step) {
    Map<String, List<Version>> all = new HashMap<>();
    tables.forEach(
        (name, given) -> {
          List<Version> done = new ArrayList<>();
          for (int i = 0; i < given.size(); i++) {
            done.add(i == 0 ? given.get(0) : step.apply(given, done, i));
          }
          all.put(name, done);
        });
    return new ProgramReads(all, segments, copies);
  }

  /** Those of this, followed by the later ones. */
  public ProgramReads plus(ProgramReads later) {
    return new ProgramReads(
        joined(tables, later.tables),
        joined(segments, later.segments),
        joined(copies, later.copies));
  }

  public ProgramReads withSegmentsThat(Predicate<Segment> areKept) {
    return new ProgramReads(tables, segments.stream().filter(areKept).toList(), copies);
  }

  private static <T> Map<String, List<T>> joined(
      Map<String, List<T>> earlier, Map<String, List<T>> later) {
    Map<String, List<T>> all = new HashMap<>(earlier);
    later.forEach((key, values) -> all.merge(key, values, ProgramReads::joined));
    return all;
  }

  private static <T> List<T> joined(List<T> earlier, List<T> later) {
    return Stream.concat(earlier.stream(), later.stream()).toList();
  }
}
