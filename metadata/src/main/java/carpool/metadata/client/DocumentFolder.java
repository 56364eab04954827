package carpool.metadata.client;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * All the documents of one folder, kept up to date with as little traffic as can be: one small
 * request when nothing changed, and under a {@link Watch} only the documents that did.
 */
public final class DocumentFolder<T> {
  private final Session session;
  private final Documents documents;
  private final String path;
  private final Class<T> type;
  private final Map<String, Document<T>> known = new TreeMap<>();
  private long knownZxid = -1;
  private volatile Watch watch;

  public DocumentFolder(Session session, Documents documents, String path, Class<T> type) {
    this.session = session;
    this.documents = documents;
    this.path = path;
    this.type = type;
  }

  /** From now on, call {@link Session#sync} before {@link #all}. */
  public void follow(Watch watchOfThisFolder) {
    watch = watchOfThisFolder;
  }

  /** Those that have a value, by path. */
  public synchronized List<Document<T>> all() {
    Watch followed = watch;
    Optional<Set<String>> changed = followed == null ? Optional.empty() : followed.takeChanges();
    try {
      if (changed.isPresent()) {
        known.putAll(documents.fetch(List.copyOf(changed.get()), type));
      } else {
        compare();
      }
    } catch (RuntimeException e) {
      if (followed != null) {
        followed.loseTrack();
      }
      throw e;
    }
    return known.values().stream().filter(document -> document.value() != null).toList();
  }

  /** Names the state of the folder that was last read, unless it is followed. */
  public synchronized long knownZxid() {
    return knownZxid;
  }

  private void compare() {
    long zxid = session.stat(path).getMzxid();
    if (zxid != knownZxid) {
      Map<String, Document<T>> current = documents.read(session.children(path), type);
      known.keySet().stream().filter(old -> !current.containsKey(old)).forEach(documents::forget);
      known.clear();
      known.putAll(current);
      knownZxid = zxid;
    }
  }
}
