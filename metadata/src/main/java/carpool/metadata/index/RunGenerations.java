package carpool.metadata.index;

import carpool.metadata.client.Document;
import carpool.metadata.client.DocumentFolder;
import carpool.metadata.client.Documents;
import carpool.metadata.client.Session;
import carpool.metadata.common.ZnodePaths;
import java.time.Duration;
import java.util.function.UnaryOperator;

/**
 * Records which kept runs and results have been given up, as by {@code run --again}. Deleting their
 * files would miss a node that is away, so their successors get other names instead. Every method
 * blocks. Thread-safe.
 */
public final class RunGenerations {
  /** Nodes delete a run after eight idle days, so by then the first generation's are long gone. */
  private static final Duration MAX_IDLE = Duration.ofDays(30);

  private static final Duration NOTE_USE_EVERY = Duration.ofDays(1);
  private static final Duration TIDY_EVERY = Duration.ofHours(1);

  private final Documents documents;
  private final DocumentFolder<Generations> folder;
  private volatile long tidiedAtMillis;

  public RunGenerations(Session session, Documents documents) {
    this.documents = documents;
    folder =
        new DocumentFolder<>(session, documents, ZnodePaths.RUN_GENERATIONS, Generations.class);
  }

  /** It counts as a use of the family. */
  public Generations of(String family, long nowMillis) {
    Generations found = read(family).optional().orElse(Generations.NONE);
    boolean isNoted = nowMillis - found.usedAtMillis() < NOTE_USE_EVERY.toMillis();
    return found == Generations.NONE || isNoted ? found : change(family, it -> it, nowMillis);
  }

  public Generations change(String family, UnaryOperator<Generations> edit, long nowMillis) {
    return documents.transact(
        null,
        transaction -> {
          Document<Generations> before = read(family);
          Generations after =
              edit.apply(before.optional().orElse(Generations.NONE)).usedAt(nowMillis);
          transaction.put(before, after);
          return after;
        });
  }

  /** Forgets the families that nothing has used for long. Most calls do nothing. */
  public void tidy(long nowMillis) {
    if (nowMillis - tidiedAtMillis >= TIDY_EVERY.toMillis()) {
      tidiedAtMillis = nowMillis;
      for (Document<Generations> seen : folder.all()) {
        if (nowMillis - seen.value().usedAtMillis() > MAX_IDLE.toMillis()) {
          String family = ZnodePaths.nameOf(seen.path());
          documents.transact(
              null,
              transaction ->
                  read(family).version() == seen.version() ? transaction.remove(seen) : null);
        }
      }
    }
  }

  private Document<Generations> read(String family) {
    return documents.read(ZnodePaths.of(ZnodePaths.RUN_GENERATIONS, family), Generations.class);
  }
}
