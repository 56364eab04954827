package carpool.metadata.index;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * One table's document in the register.
 *
 * @param demands those of the last days, the oldest first
 */
record TableIndexes(List<TableIndex> indexes, List<Noted> demands) {
  static final TableIndexes NONE = new TableIndexes(List.of(), List.of());

  record Noted(Demand demand, long atMillis) {}

  TableIndexes {
    indexes = List.copyOf(indexes);
    demands = List.copyOf(demands);
  }

  /** In place of the one with the same key and routing, if there is one. */
  TableIndexes with(TableIndex index) {
    List<TableIndex> others = without(it -> it.isBy(index.key(), index.routing())).indexes;
    return new TableIndexes(Stream.concat(others.stream(), Stream.of(index)).toList(), demands);
  }

  TableIndexes without(Predicate<TableIndex> isUnwanted) {
    return new TableIndexes(indexes.stream().filter(isUnwanted.negate()).toList(), demands);
  }

  TableIndexes map(UnaryOperator<TableIndex> change) {
    return new TableIndexes(indexes.stream().map(change).toList(), demands);
  }

  TableIndexes withDemands(Stream<Noted> others) {
    return new TableIndexes(indexes, others.toList());
  }
}
