package carpool.pool;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The tables. Names ignore case. Every method is atomic and linearizable. */
public final class Catalog {
  private final Session session;
  private final Documents documents;
  private final Folder<Table> tables;

  Catalog(Session session, Documents documents, Folder<Table> tables) {
    this.session = session;
    this.documents = documents;
    this.tables = tables;
  }

  /** Empty also for a name that no table can have. */
  public Optional<Table> table(String name) {
    if (!Names.isTable(name)) {
      return Optional.empty();
    }
    session.barrier();
    return read(name).optional();
  }

  /** By name. Each table is at least as new as this call. */
  public List<Table> tables() {
    session.barrier();
    return tables.all().stream().map(Document::value).toList();
  }

  /** Creates the table or replaces it. Its chunks must be synced on their holders. */
  public void commit(Table table) {
    documents.transact(null, transaction -> transaction.put(read(table.name()), table));
  }

  /**
   * Adds a segment at the table's end, or creates the table.
   *
   * @throws UserError if the table has another schema
   */
  public void append(String name, String schemaJson, Segment segment) {
    session.barrier();
    documents.transact(
        null,
        transaction -> {
          Document<Table> current = read(name);
          Table table = current.optional().orElse(new Table(name, schemaJson, List.of()));
          if (!table.schemaJson().equals(schemaJson)) {
            throw new UserError(
                "table "
                    + table.name()
                    + " has other columns: append the same ones, or replace it by loading"
                    + " without --append");
          }
          List<Segment> segments = new ArrayList<>(table.segments());
          segments.add(segment);
          return transaction.put(current, new Table(name, schemaJson, segments));
        });
  }

  /** Returns whether there was such a table. */
  public boolean drop(String name) {
    return documents.transact(
        null,
        transaction -> {
          Document<Table> current = read(name);
          current.optional().ifPresent(table -> transaction.remove(current));
          return current.value() != null;
        });
  }

  private Document<Table> read(String name) {
    return documents.read(Paths.of(Paths.TABLES, Names.table(name)), Table.class);
  }
}
