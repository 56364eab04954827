package carpool.metadata.client;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.metadata.common.Envelope;
import carpool.metadata.common.Page;
import carpool.metadata.common.ZnodePaths;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The pages that this process holds in any value, so that none is fetched or kept twice: not for a
 * new version of a table, nor for a night's snapshot of it, nor in a new session. Thread-safe.
 */
final class PageCache {
  private final Session session;
  private final Map<Digest, WeakReference<Page>> pages = new ConcurrentHashMap<>();

  PageCache(Session session) {
    this.session = session;
  }

  void add(Page page) {
    pages.compute(
        page.digest(),
        (digest, old) -> old == null || old.get() == null ? new WeakReference<>(page) : old);
  }

  void addAll(PageCache other) {
    pages.putAll(other.pages);
  }

  /**
   * Fetches those that are lacking one at a time, since a server queues its replies in memory and
   * hundreds of daemons may ask at once.
   *
   * @param parts the name of each page's node
   * @return empty if a node is gone, because the document was replaced while we were reading it
   */
  Optional<Page.Index> load(Map<Digest, String> parts) {
    Page.Index index = new Page.Index();
    for (Map.Entry<Digest, String> part : parts.entrySet()) {
      Page page = Optional.ofNullable(pages.get(part.getKey())).map(it -> it.get()).orElse(null);
      if (page == null) {
        String path = ZnodePaths.of(ZnodePaths.PARTS, part.getValue());
        Session.Node node = session.nodes(List.of(path)).get(path);
        if (node == null) {
          return Optional.empty();
        }
        page = new Page(Envelope.unpack(node.data(), byte[].class));
        if (!page.digest().equals(part.getKey())) {
          throw new MalformedException("the page in " + path + " is damaged");
        }
        add(page);
      }
      index.add(page);
    }
    if (!parts.isEmpty()) {
      pages.values().removeIf(page -> page.get() == null);
    }
    return Optional.of(index);
  }
}
