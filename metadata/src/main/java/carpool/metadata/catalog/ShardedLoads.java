package carpool.metadata.catalog;

import carpool.metadata.BlobReferences;
import carpool.metadata.client.Document;
import carpool.metadata.client.Documents;
import carpool.metadata.client.Session;
import carpool.metadata.common.Names;
import carpool.metadata.common.UserError;
import carpool.metadata.common.ZnodePaths;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The loads that many processes share, each storing one shard. A stored shard is a document of its
 * own, so loaders do not contend, and {@link BlobReferences} keeps and repairs its chunks. No job
 * sees it: one transaction moves all the shards into the table. Every method is atomic and
 * linearizable.
 */
public final class ShardedLoads {
  /** The unfinished loads of one table. */
  record OfTable(List<ShardedLoad> loads) {}

  private final Session session;
  private final Documents documents;
  private final Catalog catalog;

  public ShardedLoads(Session session, Documents documents, Catalog catalog) {
    this.session = session;
    this.documents = documents;
    this.catalog = catalog;
  }

  /** Of all tables. */
  public List<ShardedLoad> unfinished() {
    session.barrier();
    return documents
        .read(session.children(ZnodePaths.SHARDED_LOADS), OfTable.class)
        .values()
        .stream()
        .flatMap(document -> loadsIn(document).stream())
        .toList();
  }

  public Optional<ShardedLoad> unfinished(String table, String id) {
    session.barrier();
    return find(read(table), id);
  }

  /** What the load of that id was given, if it is complete and the table has not forgotten it. */
  public Optional<LoadHistory.FinishedLoad> completed(String table, String id) {
    return catalog.table(table).stream()
        .flatMap(it -> it.historyWithAllLoads().finishedLoads().stream())
        .filter(load -> load.id().equals(id))
        .findAny();
  }

  /**
   * Begins the load, unless another shard has, and returns what all shards must go by.
   *
   * @return empty if the load is {@link #completed}
   * @throws UserError if the load was begun with other options
   */
  public Optional<ShardedLoad> join(ShardedLoad proposal) {
    session.barrier();
    return documents.transactAndConfirm(
        null,
        transaction -> {
          // Completing a load changes this document, so the table cannot gain it unseen.
          Document<OfTable> current = read(proposal.table());
          Optional<ShardedLoad> begun = find(current, proposal.id());
          if (begun.isEmpty() && completed(proposal.table(), proposal.id()).isPresent()) {
            return Optional.empty();
          }
          ShardedLoad load = begun.orElse(proposal);
          requireAlike(load, proposal);
          ShardedLoad agreed = load.cutting() == null ? load.withCutting(proposal.cutting()) : load;
          if (!begun.equals(Optional.of(agreed))) {
            List<ShardedLoad> loads = without(current, agreed);
            loads.add(agreed);
            transaction.put(current, new OfTable(loads));
          }
          return Optional.of(agreed);
        });
  }

  /**
   * Records a shard, in the place of any earlier run of it. Its chunks must be synced.
   *
   * @param seen what the shard has found out about its files
   * @return false, with nothing changed, if the load has been completed or dropped meanwhile
   */
  public boolean store(
      ShardedLoad load, int shard, Segment segment, LoadHistory seen, Lease lease) {
    return documents.transactAndConfirm(
        null,
        transaction -> {
          Document<OfTable> current = read(load.table());
          if (!isIn(current, load)) {
            return false;
          }
          lease.guard(transaction);
          transaction.add(session.check(current.path(), current.version()));
          transaction.put(
              documents.read(pathOf(load, shard), Table.class), tableOf(load, segment, seen));
          return true;
        });
  }

  /** The indexes of the shards that are not stored. */
  public List<Integer> missing(ShardedLoad load) {
    session.barrier();
    Set<String> stored = Set.copyOf(session.children(ZnodePaths.SHARDS));
    return indexes(load).filter(shard -> !stored.contains(pathOf(load, shard))).boxed().toList();
  }

  /** The shards by index, once all of them are stored and until the load is completed. */
  public Optional<List<Segment>> allShards(ShardedLoad load) {
    if (!missing(load).isEmpty()) {
      return Optional.empty();
    }
    List<Segment> shards =
        storedShards(load).stream().map(it -> it.value().segments().get(0)).toList();
    return Optional.of(shards).filter(it -> it.size() == load.shards());
  }

  /**
   * Moves the load into its table, if every shard is stored. Any process may try at any time.
   *
   * @return the shards, if it was this call that moved them
   * @throws UserError if they overlap or disagree, or the table can no longer take them
   */
  public Optional<List<Segment>> complete(ShardedLoad load) {
    if (!missing(load).isEmpty()) {
      return Optional.empty();
    }
    return documents.transactAndConfirm(
        null,
        transaction -> {
          Document<OfTable> current = read(load.table());
          List<Document<Table>> stored = storedShards(load);
          if (!isIn(current, load) || stored.size() < load.shards()) {
            return Optional.empty();
          }
          List<Segment> shards = stored.stream().map(it -> it.value().segments().get(0)).toList();
          List<Table> parts = stored.stream().map(Document::value).toList();
          LoadHistory seen = ShardMerger.historyOf(parts);
          Table table = tableOf(load, ShardMerger.merge(load, shards), seen);
          try {
            if (load.append()) {
              catalog.append(
                  transaction,
                  table,
                  latest -> ShardMerger.requireNoneOutdated(load, parts, latest));
            } else {
              catalog.replace(transaction, table);
            }
          } catch (UserError e) {
            // The table may have these very files, from a rival that has just completed the load.
            if (isIn(read(load.table()), load)) {
              throw e;
            }
            return Optional.empty();
          }
          transaction.put(current, new OfTable(without(current, load)));
          stored.forEach(shard -> documents.eraseUnchanged(transaction, shard));
          return Optional.of(shards);
        });
  }

  /**
   * Gives up an unfinished load, so that its chunks are collected. Returns whether there was one.
   */
  public boolean drop(String table, String id) {
    session.barrier();
    return documents.transactAndConfirm(
        null,
        transaction -> {
          Document<OfTable> current = read(table);
          Optional<ShardedLoad> load = find(current, id);
          if (load.isPresent()) {
            // If a shard is stored from here on, the transaction is repeated and erases it too.
            transaction.add(
                session.check(ZnodePaths.SHARDS, session.stat(ZnodePaths.SHARDS).getVersion()));
            transaction.put(current, new OfTable(without(current, load.get())));
            storedShards(load.get()).forEach(it -> documents.eraseUnchanged(transaction, it));
          }
          return load.isPresent();
        });
  }

  private static void requireAlike(ShardedLoad load, ShardedLoad proposal) {
    List<String> differing = new ArrayList<>();
    if (load.shards() != proposal.shards()) {
      differing.add(load.shards() + " shards");
    }
    if (load.append() != proposal.append()) {
      differing.add(load.append() ? "--append" : "no --append");
    }
    load.options()
        .forEach(
            (name, value) -> {
              if (!value.equals(proposal.options().get(name))) {
                differing.add(value.isEmpty() ? "no " + name : name + " " + value);
              }
            });
    if (!differing.isEmpty()) {
      throw new UserError(
          "load %s was begun with %s. Give every shard the same, or start afresh after %s"
              .formatted(load.id(), String.join(" and ", differing), load.dropCommand()));
    }
  }

  /** By index, without those that are missing. */
  private List<Document<Table>> storedShards(ShardedLoad load) {
    List<String> paths = indexes(load).mapToObj(shard -> pathOf(load, shard)).toList();
    Map<String, Document<Table>> byPath = documents.read(paths, Table.class);
    return paths.stream().map(byPath::get).filter(shard -> shard.value() != null).toList();
  }

  private Document<OfTable> read(String table) {
    return documents.read(
        ZnodePaths.of(ZnodePaths.SHARDED_LOADS, Names.table(table)), OfTable.class);
  }

  private static Table tableOf(ShardedLoad load, Segment segment, LoadHistory seen) {
    return new Table(load.table(), load.schemaJson(), load.definition(), List.of(segment))
        .withHistory(seen);
  }

  private static IntStream indexes(ShardedLoad load) {
    return IntStream.range(0, load.shards());
  }

  private static String pathOf(ShardedLoad load, int shard) {
    return ZnodePaths.of(ZnodePaths.SHARDS, load.key() + "-" + shard);
  }

  private static List<ShardedLoad> loadsIn(Document<OfTable> document) {
    return document.optional().map(OfTable::loads).orElse(List.of());
  }

  private static Optional<ShardedLoad> find(Document<OfTable> document, String id) {
    return loadsIn(document).stream().filter(load -> load.id().equals(id)).findAny();
  }

  private static boolean isIn(Document<OfTable> document, ShardedLoad load) {
    return loadsIn(document).stream().anyMatch(other -> other.key().equals(load.key()));
  }

  private static List<ShardedLoad> without(Document<OfTable> document, ShardedLoad load) {
    List<ShardedLoad> others = new ArrayList<>(loadsIn(document));
    others.removeIf(other -> other.key().equals(load.key()));
    return others;
  }
}
