package carpool.node.client;

import carpool.link.Digest;
import carpool.link.RefusedException;
import carpool.link.UnreachableException;
import carpool.metadata.spec.StoredFile;
import carpool.node.store.Answers;
import carpool.node.store.StoreClient;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/**
 * Which of some files' listed holders have just said that they have their copies. A list alone
 * proves nothing, because a holder may have lost its disk since it stored the file. No blob is
 * read, so this is cheap enough to precede every commit.
 */
public final class ConfirmedCopies {
  private record Question(int node, CompletableFuture<List<Digest>> answer) {}

  /** Has only the nodes that answered. */
  private final Map<Integer, Set<Digest>> lackingByNode = new HashMap<>();

  private final Set<Integer> silent = new HashSet<>();

  /** Asks the holders for which {@code isAsked} holds, all at once, and waits for their answers. */
  public ConfirmedCopies(StoreClient client, Collection<StoredFile> files, IntPredicate isAsked) {
    Map<Integer, List<Digest>> listed = new HashMap<>();
    for (StoredFile file : files) {
      file.holders().stream()
          .filter(isAsked::test)
          .forEach(node -> listed.computeIfAbsent(node, n -> new ArrayList<>()).add(file.digest()));
    }
    List<Question> questions = new ArrayList<>();
    listed.forEach(
        (node, digests) -> questions.add(new Question(node, client.lacking(node, digests))));
    for (Question question : questions) {
      try {
        List<Digest> lacking = Answers.await(question.answer());
        lackingByNode.computeIfAbsent(question.node(), n -> new HashSet<>()).addAll(lacking);
      } catch (RefusedException | UnreachableException e) {
        silent.add(question.node());
      }
    }
    lackingByNode.keySet().removeAll(silent);
  }

  /** The file's holders that have it. They must have been listed for it in the question. */
  public List<Integer> of(StoredFile file) {
    return file.holders().stream()
        .filter(node -> lackingByNode.containsKey(node))
        .filter(node -> !lackingByNode.get(node).contains(file.digest()))
        .toList();
  }

  /** Whether no other holder has confirmed the file, and this one has not denied having it. */
  public boolean mayBeOnlyOn(int node, StoredFile file) {
    List<Integer> confirmed = of(file);
    return confirmed.isEmpty() ? isSilent(node) : confirmed.equals(List.of(node));
  }

  /** Whether the node was asked and gave no answer, so that it may yet have its copies. */
  boolean isSilent(int node) {
    return silent.contains(node);
  }

  /** Whether the node said that it has all that it is listed for. */
  public boolean hasAll(int node) {
    return lackingByNode.containsKey(node) && lackingByNode.get(node).isEmpty();
  }
}
