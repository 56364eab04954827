package carpool.pool;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A table as one night reads it, kept because the table has changed since that night was submitted.
 *
 * @param atSubmission null if there was no such table
 * @param writes what programs have written to it since, oldest first
 */
record TableSnapshot(String night, String name, Table atSubmission, List<Write> writes) {

  /**
   * One change by a program.
   *
   * @param content the added segments if it is an append. Otherwise the whole table as the program
   *     left it, or null if it dropped the table.
   */
  record Write(String job, boolean isAppend, Table content) {}

  TableSnapshot {
    writes = List.copyOf(writes);
  }

  /** The table at submission, with the writes of those jobs and of no others. */
  Optional<Table> withWritesOf(Set<String> jobs) {
    Table table = atSubmission;
    for (Write write : writes) {
      if (jobs.contains(write.job())) {
        table = write.isAppend() ? appended(table, write.content()) : write.content();
      }
    }
    return Optional.ofNullable(table);
  }

  /**
   * Adds a program's change. An append is kept as its own rows alone, so that it does not bring in
   * what others have changed meanwhile.
   *
   * @param after the whole table after the change, or null
   * @param appended the segments that were added, or none if the change was not a plain append
   */
  TableSnapshot withWrite(String job, Table after, List<Segment> appended) {
    List<Write> all = new ArrayList<>(writes);
    if (!appended.isEmpty() && hasSameColumns(atSubmission, after)) {
      all.add(new Write(job, true, after.withSegments(appended)));
    } else {
      all.removeIf(write -> write.job().equals(job));
      all.add(new Write(job, false, after));
    }
    return new TableSnapshot(night, name, atSubmission, all);
  }

  /** Everything in it that has chunks. */
  Stream<Table> tables() {
    return Stream.concat(Stream.of(atSubmission), writes.stream().map(Write::content))
        .filter(Objects::nonNull);
  }

  /** The same rows, with other holders or layouts. */
  TableSnapshot withEachTable(UnaryOperator<Table> change) {
    UnaryOperator<Table> unlessNull = table -> table == null ? null : change.apply(table);
    List<Write> changed =
        writes.stream()
            .map(old -> new Write(old.job(), old.isAppend(), unlessNull.apply(old.content())))
            .toList();
    return new TableSnapshot(night, name, unlessNull.apply(atSubmission), changed);
  }

  private static Table appended(Table table, Table more) {
    return hasSameColumns(table, more)
        ? more.withSegments(
            Stream.concat(table.segments().stream(), more.segments().stream()).toList())
        : more;
  }

  private static boolean hasSameColumns(Table tableOrNull, Table other) {
    return tableOrNull != null && tableOrNull.schemaJson().equals(other.schemaJson());
  }
}
