package carpool.metadata.catalog;

import carpool.metadata.jobs.JobRecord;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A table as one night reads it, kept because the table has changed since that night was submitted.
 *
 * @param atSubmission null if there was no such table
 * @param writes what programs have written to it since, oldest first
 * @param afterlife null until the night has ended. It then has only the rows that references need.
 */
public record TableSnapshot(
    String night,
    String name,
    Table atSubmission,
    List<Write> writes,
    @JsonInclude(JsonInclude.Include.NON_NULL) Afterlife afterlife) {

  /** No job reads the snapshot of a night with this name. */
  private static final String NO_NIGHT = "that has ended";

  /**
   * Why replaced rows are still kept.
   *
   * @param programs the complete programs of the night that read them and changed the table
   * @param laterSegments the ids of the table's segments when the night had ended
   */
  record Afterlife(String night, List<String> programs, Set<String> laterSegments) {}

  public TableSnapshot(String night, String name, Table atSubmission, List<Write> writes) {
    this(night, name, atSubmission, writes, null);
  }

  /** Only the segments that these programs have read, and that the table has since lost. */
  TableSnapshot forReferencesOf(List<JobRecord> programs, Table latest) {
    Set<String> wanted = new HashSet<>();
    programs.forEach(
        it -> wanted.addAll(it.decisions().tableSegments().getOrDefault(name, List.of())));
    wanted.removeAll(latest.segmentIds());
    List<Segment> replaced =
        tables()
            .flatMap(it -> it.segments().stream())
            .filter(it -> wanted.remove(it.id()))
            .toList();
    List<String> names = programs.stream().map(it -> it.job().name()).toList();
    return new TableSnapshot(
        NO_NIGHT,
        name,
        new Table(name, latest.schemaJson(), replaced),
        List.of(),
        new Afterlife(night, names, latest.segmentIds()));
  }

  /**
   * One change by a program.
   *
   * @param run tells the job's runs apart: it is the {@link JobRecord#snapshotNight} of this one
   * @param content the added segments if it is partial. Otherwise the whole table as the program
   *     reads it from then on, or null if it dropped the table.
   * @param removed the ids of the segments that a partial write removes. For a drop or a rename,
   *     those that the program still read, although others had dropped them.
   * @param foreign the ids of those segments of the content that the program did not write
   */
  record Write(
      String job,
      String run,
      boolean isPartial,
      Table content,
      Set<String> removed,
      Set<String> foreign) {

    Write withContent(UnaryOperator<Table> change) {
      return content == null
          ? this
          : new Write(job, run, isPartial, change.apply(content), removed, foreign);
    }

    Table applyTo(Table tableOrNull) {
      if (!isPartial || !hasSameColumns(tableOrNull, content)) {
        return content;
      }
      List<Segment> staying = tableOrNull.withoutSegments(removed).segments();
      return content.withSegments(
          Stream.concat(staying.stream(), content.segments().stream()).toList());
    }
  }

  public TableSnapshot {
    writes = List.copyOf(writes);
  }

  /** The table at submission, with the writes of those jobs and of no others. */
  Optional<Table> withWritesOf(Writers writers) {
    Table table = atSubmission;
    for (Write write : writes) {
      if (writers.made(write)) {
        table = write.applyTo(table);
      }
    }
    return Optional.ofNullable(table);
  }

  /** The ids of the segments that the table had at submission, or that those jobs have written. */
  Set<String> segmentsKnownTo(Writers writers) {
    Set<String> ids = new HashSet<>(atSubmission == null ? Set.of() : atSubmission.segmentIds());
    for (Write write : writes) {
      if (writers.made(write) && write.content() != null) {
        ids.addAll(write.content().withoutSegments(write.foreign()).segmentIds());
      }
    }
    return ids;
  }

  /** The ids of the segments with rows that those jobs read, but that the latest table lacks. */
  Set<String> droppedUnder(Writers writers, Table latestOrNull) {
    Set<String> ids =
        new HashSet<>(withWritesOf(writers).map(Table::idsOfSegmentsWithRows).orElse(Set.of()));
    ids.removeAll(latestOrNull == null ? Set.of() : latestOrNull.segmentIds());
    return ids;
  }

  /** Whether one of those jobs has dropped or renamed the table while it read such segments. */
  boolean wasLeftWithDroppedRows(Writers writers) {
    return writes.stream()
        .anyMatch(write -> writers.made(write) && !write.isPartial() && !write.removed().isEmpty());
  }

  /**
   * Adds a program's change. A partial one is kept as the segments that it adds and removes, so
   * that it does not bring in what others have changed meanwhile.
   *
   * @param withNeeds the program and the jobs that it needs
   * @param dropped see {@link #droppedUnder}
   */
  TableSnapshot withWrite(
      JobRecord writer, Writers withNeeds, TableChange change, Set<String> dropped) {
    String job = writer.job().name();
    String run = writer.snapshotNight();
    Predicate<Write> isOwn = write -> write.job().equals(job) && run.equals(write.run());
    List<Write> all = new ArrayList<>(writes);
    if (!change.isPartial()) {
      all.removeIf(isOwn);
      all.add(new Write(job, run, false, change.written(), dropped, Set.of()));
    } else if (hasSameColumns(withWritesOf(withNeeds).orElse(null), change.after())) {
      // No job can read what this one has both written and removed, so its chunks need not be kept.
      all.replaceAll(
          old ->
              isOwn.test(old)
                  ? old.withContent(table -> table.withoutSegments(change.removed()))
                  : old);
      all.add(new Write(job, run, true, change.written(), change.removed(), Set.of()));
    } else {
      // The table is newer than the night, so the program has been reading the latest one.
      Table others = change.after().withoutSegments(change.written().segmentIds());
      all.add(new Write(job, run, false, change.after(), Set.of(), others.segmentIds()));
    }
    return new TableSnapshot(night, name, atSubmission, all);
  }

  /** Everything in it that has chunks. */
  public Stream<Table> tables() {
    return Stream.concat(Stream.of(atSubmission), writes.stream().map(Write::content))
        .filter(Objects::nonNull);
  }

  /** The same rows, with other holders or layouts. */
  public TableSnapshot withEachTable(UnaryOperator<Table> change) {
    List<Write> changed = writes.stream().map(old -> old.withContent(change)).toList();
    Table first = atSubmission == null ? null : change.apply(atSubmission);
    return new TableSnapshot(night, name, first, changed, afterlife);
  }

  private static boolean hasSameColumns(Table tableOrNull, Table other) {
    return tableOrNull != null && tableOrNull.schemaJson().equals(other.schemaJson());
  }
}
