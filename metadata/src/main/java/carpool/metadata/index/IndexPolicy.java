package carpool.metadata.index;

import carpool.metadata.index.TableIndexes.Noted;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Founds, widens and retires one table's indexes by the demands of the last days. It is a pure
 * function, and noting the same demands again changes no index. See journal/indexes.md.
 */
public final class IndexPolicy {
  /** As long as a node keeps a run that nobody reads. A weekly job still finds its index. */
  static final Duration MEMORY = Duration.ofDays(8);

  private static final int MAX_DEMANDS = 400;
  private static final int MIN_READERS = 2;

  /** The readers' own shuffles must add up to this part of the index. */
  private static final double MIN_PART_PAID = 1.0 / 3;

  /** An index has all the table's columns if they take at most so many times those demanded. */
  private static final double MAX_WIDENING = 3;

  /** The same where jobs that came together found it. They have shown what their night needs. */
  private static final double MAX_WIDENING_FOR_A_NIGHT = 1.5;

  private final Map<String, Double> widths;
  private final long nowMillis;

  private IndexPolicy(Map<String, Double> widths, long nowMillis) {
    this.widths = widths;
    this.nowMillis = nowMillis;
  }

  /** A smaller table is shuffled again in less time than a stage takes to start. */
  public static long minTableBytes() {
    return Math.max(1, Long.getLong("carpool.kept.min.bytes", 16L << 20));
  }

  /**
   * For a user who has asked for the indexes of some jobs: one for each table, by the key that they
   * shuffle most rows by, however few they are. Small tables get none, but for the largest.
   */
  public static List<TableIndex> forALoad(List<Demand> demands, long nowMillis) {
    List<Demand> paying = demands.stream().filter(it -> it.sentRows() > 0).toList();
    long largest = paying.stream().mapToLong(Demand::scannedBytes).max().orElse(0);
    Map<List<Object>, List<Demand>> byIndex =
        paying.stream()
            .filter(it -> it.scannedBytes() >= Math.min(largest, minTableBytes()))
            .collect(
                Collectors.groupingBy(
                    it -> List.of(it.table(), it.key(), it.routing()),
                    LinkedHashMap::new,
                    Collectors.toList()));
    Set<String> provided = new HashSet<>();
    return byIndex.values().stream()
        .sorted(Comparator.comparingLong(all -> -all.stream().mapToLong(Demand::sentRows).sum()))
        .filter(all -> provided.add(all.get(0).table()))
        .map(
            all -> {
              Demand first = all.get(0);
              List<String> columns =
                  new IndexPolicy(first.widths(), nowMillis)
                      .inOrder(all.stream().flatMap(it -> it.columns().stream()).toList());
              return TableIndex.founded(
                  first.table(), first.key(), first.routing(), columns, nowMillis);
            })
        .toList();
  }

  /**
   * @param fresh demands of that table, at least one
   */
  static TableIndexes after(TableIndexes before, List<Demand> fresh, long nowMillis) {
    IndexPolicy policy = new IndexPolicy(fresh.get(0).widths(), nowMillis);
    TableIndexes state = policy.noting(policy.fitted(withoutExpired(before, nowMillis)), fresh);
    boolean isANight = fresh.stream().map(Demand::reader).distinct().count() >= MIN_READERS;
    for (Demand demand : fresh) {
      state = policy.provide(state, demand, isANight ? MAX_WIDENING_FOR_A_NIGHT : MAX_WIDENING);
    }
    for (Demand demand : fresh) {
      state = state.map(it -> it.serves(demand) ? it.readBy(demand.reader(), nowMillis) : it);
    }
    return state;
  }

  static TableIndexes withoutExpired(TableIndexes state, long nowMillis) {
    long oldest = nowMillis - MEMORY.toMillis();
    return state
        .without(index -> !index.declared() && index.readAtMillis() < oldest)
        .withDemands(state.demands().stream().filter(noted -> noted.atMillis() >= oldest));
  }

  /** The table may have been replaced by one with other columns. */
  private TableIndexes fitted(TableIndexes state) {
    Set<String> columns = widths.keySet();
    return state
        .without(index -> !columns.containsAll(index.key()))
        .map(index -> index.withColumns(inOrder(index.columns())))
        .withDemands(
            state.demands().stream().filter(it -> columns.containsAll(it.demand().columns())));
  }

  /** A reader's demands replace those that it made before. */
  private TableIndexes noting(TableIndexes state, List<Demand> fresh) {
    Set<String> readers = fresh.stream().map(Demand::reader).collect(Collectors.toSet());
    List<Noted> all =
        Stream.concat(
                state.demands().stream().filter(it -> !readers.contains(it.demand().reader())),
                fresh.stream().map(it -> new Noted(it.withoutWidths(), nowMillis)))
            .toList();
    return state.withDemands(all.stream().skip(Math.max(0, all.size() - MAX_DEMANDS)));
  }

  /** Founds or widens the index that the demand lacks, if it and the others that lack it pay. */
  private TableIndexes provide(TableIndexes state, Demand demand, double maxWidening) {
    Optional<TableIndex> existing =
        state.indexes().stream().filter(it -> it.isBy(demand.key(), demand.routing())).findAny();
    Collection<String> had = existing.map(TableIndex::columns).orElse(List.of());
    if (demand.sentRows() == 0 || had.containsAll(demand.columns())) {
      return state;
    }
    List<Demand> lacking =
        state.demands().stream()
            .map(Noted::demand)
            .filter(it -> couldRead(it, demand) && !had.containsAll(it.columns()))
            .toList();
    List<Demand> paying = lacking.stream().filter(it -> it.sentRows() > 0).toList();
    Set<String> demanded = new HashSet<>(had);
    paying.forEach(it -> demanded.addAll(it.columns()));
    if (!pays(paying, demanded)) {
      return state;
    }
    List<String> columns = generous(demanded, lacking, maxWidening);
    TableIndex index =
        existing
            .map(it -> it.withColumns(columns))
            .orElseGet(
                () ->
                    TableIndex.founded(
                        demand.table(), demand.key(), demand.routing(), columns, nowMillis));
    return state.without(it -> isSuperseded(it, index, state)).with(index);
  }

  /** Whether a query could read an index by another's key and routing, once it is planned anew. */
  private static boolean couldRead(Demand reader, Demand founder) {
    Routing routing = founder.routing();
    boolean wouldTakeStripes =
        reader.takesStripes()
            && routing.stripes() != null
            && routing.stripes().table().equals(founder.table())
            && reader.routing().equals(Routing.hash(routing.partitions()));
    return reader.key().equals(founder.key())
        && (reader.routing().isLike(routing) || wouldTakeStripes);
  }

  private boolean pays(List<Demand> paying, Set<String> columns) {
    long rows = paying.stream().mapToLong(Demand::scannedRows).max().orElse(0);
    double own = paying.stream().mapToDouble(it -> it.sentRows() * widthOf(it.columns())).sum();
    return paying.stream().map(Demand::reader).distinct().count() >= MIN_READERS
        && paying.stream().anyMatch(it -> it.scannedBytes() >= minTableBytes())
        && own >= MIN_PART_PAID * rows * widthOf(columns);
  }

  /**
   * Widening shuffles everything again, so an index takes columns that nobody has paid for: all of
   * them if they are cheap, and otherwise any that is the only one which a reader lacks.
   */
  private List<String> generous(Set<String> demanded, List<Demand> readers, double maxWidening) {
    if (widthOf(widths.keySet()) <= maxWidening * widthOf(demanded)) {
      return inOrder(widths.keySet());
    }
    Set<String> columns = new HashSet<>(demanded);
    for (Demand reader : readers) {
      if (reader.columns().stream().filter(it -> !demanded.contains(it)).count() == 1) {
        columns.addAll(reader.columns());
      }
    }
    return inOrder(columns);
  }

  /** An index by a hash goes at once if all its readers will take the new one's stripes. */
  private static boolean isSuperseded(TableIndex old, TableIndex next, TableIndexes state) {
    Routing.Stripes stripes = next.routing().stripes();
    return stripes != null
        && stripes.table().equals(next.table())
        && !old.declared()
        && old.isBy(next.key(), Routing.hash(next.routing().partitions()))
        && state.demands().stream()
            .map(Noted::demand)
            .filter(old::serves)
            .allMatch(it -> it.takesStripes() && next.columns().containsAll(it.columns()));
  }

  private double widthOf(Collection<String> columns) {
    return columns.stream().mapToDouble(widths::get).sum();
  }

  private List<String> inOrder(Collection<String> columns) {
    return widths.keySet().stream().filter(columns::contains).toList();
  }
}
