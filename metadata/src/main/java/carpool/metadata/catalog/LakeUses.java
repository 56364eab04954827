package carpool.metadata.catalog;

import carpool.metadata.client.Document;
import carpool.metadata.client.DocumentFolder;
import carpool.metadata.client.Documents;
import carpool.metadata.client.Session;
import carpool.metadata.common.ZnodePaths;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** The {@link LakeUse} of each of a lake's tables. Losing one costs only time. Its calls block. */
public final class LakeUses {
  private final Session session;
  private final Documents documents;
  private final DocumentFolder<LakeUse> folder;

  public LakeUses(Session session, Documents documents) {
    this.session = session;
    this.documents = documents;
    folder = new DocumentFolder<>(session, documents, ZnodePaths.LAKE_USES, LakeUse.class);
  }

  /** By table. */
  public Map<String, LakeUse> all() {
    session.barrier();
    return folder.all().stream()
        .collect(Collectors.toMap(it -> ZnodePaths.nameOf(it.path()), Document::value));
  }

  /**
   * Returns the changed use.
   *
   * @param change may run several times. {@link LakeUse#NONE} stands for no use, both ways.
   */
  public LakeUse change(String table, UnaryOperator<LakeUse> change) {
    return documents.transact(
        null,
        transaction -> {
          Document<LakeUse> current =
              documents.read(ZnodePaths.of(ZnodePaths.LAKE_USES, table), LakeUse.class);
          LakeUse before = current.optional().orElse(LakeUse.NONE);
          LakeUse after = change.apply(before);
          if (after.equals(LakeUse.NONE) && current.value() != null) {
            transaction.remove(current);
          } else if (!after.equals(before)) {
            transaction.put(current, after);
          }
          return after;
        });
  }
}
