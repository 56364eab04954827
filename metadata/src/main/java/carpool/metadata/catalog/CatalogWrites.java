package carpool.metadata.catalog;

import carpool.metadata.client.Document;
import carpool.metadata.client.Documents;
import carpool.metadata.client.Transaction;
import carpool.metadata.common.Names;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.jobs.WriteLog;
import carpool.metadata.jobs.WriteLog.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Describes what a program's transaction does to the catalog, for the log of its writes. */
public final class CatalogWrites {
  static final String CREATE = "create table";
  static final String APPEND = "append to table";
  static final String OVERWRITE = "overwrite table";
  static final String DROP = "drop table";
  private static final String RENAME = "rename table";
  private static final String CREATE_DATABASE = "create database";
  private static final String DROP_DATABASE = "drop database";

  private CatalogWrites() {}

  /** Whether a program has created that table or written rows to it. */
  public static boolean hasSavedTo(WriteLog log, String table) {
    return savedTables(log).anyMatch(table::equalsIgnoreCase);
  }

  /** Whether all of a program's writes were to the pool's own tables and databases. */
  public static boolean areAllOf(WriteLog log) {
    return !log.truncated()
        && targets(log, CREATE, APPEND, OVERWRITE, DROP, RENAME, CREATE_DATABASE, DROP_DATABASE)
                .count()
            == log.entries().size();
  }

  public static Stream<String> savedTables(WriteLog log) {
    return targets(log, CREATE, APPEND, OVERWRITE);
  }

  /** The tables that a program has written, dropped or renamed, under all their names. */
  public static Stream<String> changedTables(WriteLog log) {
    return Stream.concat(targets(log, CREATE, APPEND, OVERWRITE, DROP), renamed(log)).distinct();
  }

  /** The tables that a program has dropped or renamed, under all their names. */
  public static Stream<String> droppedOrRenamedTables(WriteLog log) {
    return Stream.concat(targets(log, DROP), renamed(log));
  }

  private static Stream<String> renamed(WriteLog log) {
    return targets(log, RENAME).flatMap(names -> Stream.of(names.split(" to ")));
  }

  /** Whether a program has overwritten, dropped or renamed that table. */
  public static boolean hasRemovedRowsOf(WriteLog log, String table) {
    return targets(log, OVERWRITE).anyMatch(table::equals) || hasDroppedOrRenamed(log, table);
  }

  public static boolean hasDroppedOrRenamed(WriteLog log, String table) {
    return targets(log, DROP).anyMatch(table::equals)
        || targets(log, RENAME).anyMatch(names -> names.startsWith(rename(table, "").target()));
  }

  static Write rename(String from, String to) {
    return new Write(RENAME, from + " to " + to);
  }

  /** The tables to which a program has done any of those operations. */
  static Stream<String> targets(WriteLog log, String... operations) {
    return log.entries().stream()
        .map(WriteLog.Entry::write)
        .filter(write -> List.of(operations).contains(write.operation()))
        .map(Write::target);
  }

  /** The copies of files that a program reads are only a cache, so they are left out. */
  static List<Write> of(Transaction transaction, Documents documents) {
    List<Write> writes = new ArrayList<>();
    for (Document<?> next : transaction.written()) {
      String name = ZnodePaths.nameOf(next.path());
      if (next.value() instanceof Databases after) {
        Databases before =
            documents.read(next.path(), Databases.class).optional().orElse(Databases.NONE);
        onlyIn(after, before).forEach(made -> writes.add(new Write(CREATE_DATABASE, made)));
        onlyIn(before, after).forEach(gone -> writes.add(new Write(DROP_DATABASE, gone)));
      } else if (ZnodePaths.folderOf(next.path()).equals(ZnodePaths.TABLES)
          && !name.startsWith(Names.CACHED_FILES_PREFIX)) {
        Table before = documents.read(next.path(), Table.class).value();
        if (before != null || next.value() != null) {
          writes.add(new Write(operation(before, (Table) next.value()), name));
        }
      }
    }
    return writes;
  }

  private static Stream<String> onlyIn(Databases these, Databases others) {
    return these.properties().keySet().stream()
        .filter(name -> !others.properties().containsKey(name));
  }

  private static String operation(Table before, Table after) {
    if (before == null) {
      return CREATE;
    }
    if (after == null) {
      return DROP;
    }
    boolean isAppend =
        after.segments().size() > before.segments().size()
            && after.segmentIds().containsAll(before.segmentIds());
    return isAppend ? APPEND : OVERWRITE;
  }
}
