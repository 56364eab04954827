package carpool.metadata.membership;

import carpool.link.Digest;
import carpool.metadata.client.Document;
import carpool.metadata.client.Documents;
import carpool.metadata.common.ZnodePaths;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Who was given an absent node's chunks, so that it can take exactly those back, and the code is as
 * it was. An entry is only a hint: it is written first, and may be out of date when it is used.
 */
public final class StandIns {
  public record StandIn(Digest chunk, int node) {}

  record Entries(List<StandIn> list) {}

  private final Documents documents;

  public StandIns(Documents documents) {
    this.documents = documents;
  }

  public List<StandIn> of(int absent) {
    return listIn(read(absent));
  }

  public void add(int absent, Collection<StandIn> more) {
    change(absent, all -> all.addAll(more));
  }

  public void remove(int absent, Collection<StandIn> done) {
    Set<StandIn> unwanted = Set.copyOf(done);
    change(absent, all -> all.removeAll(unwanted));
  }

  private void change(int absent, Predicate<Set<StandIn>> edit) {
    documents.transact(
        null,
        transaction -> {
          Document<Entries> current = read(absent);
          Set<StandIn> all = new LinkedHashSet<>(listIn(current));
          return edit.test(all) ? transaction.put(current, new Entries(List.copyOf(all))) : null;
        });
  }

  private static List<StandIn> listIn(Document<Entries> document) {
    return document.optional().map(Entries::list).orElse(List.of());
  }

  private Document<Entries> read(int absent) {
    return documents.read(ZnodePaths.of(ZnodePaths.STAND_INS, absent), Entries.class);
  }
}
