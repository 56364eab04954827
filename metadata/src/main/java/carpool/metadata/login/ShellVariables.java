package carpool.metadata.login;

import carpool.metadata.client.Document;
import carpool.metadata.client.Documents;
import carpool.metadata.common.Json;
import carpool.metadata.common.Names;
import carpool.metadata.common.UnavailableException;
import carpool.metadata.common.ZnodePaths;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;

/**
 * Hands the variables of a client-mode command's shell to its program, without storing them: any of
 * them may be a password. The process that needs them publishes a key whose private half stays in
 * its memory, and the command answers under that key. So nothing on a disk can open the answer. Its
 * calls block. See journal/shell-variables.md.
 */
public final class ShellVariables {
  private static final long LOOK_MILLIS = 50;

  /**
   * @param runId that of the night whose command may answer
   * @param answer null until it has
   */
  record Request(String runId, byte[] readerKey, Envelope answer) {}

  record Values(Map<String, String> byName) {}

  private final Documents documents;

  public ShellVariables(Documents documents) {
    this.documents = documents;
  }

  /**
   * Waits for the command's answer. The pool cancels a job whose command has died.
   *
   * @param requireWanted throws to end the wait
   */
  public Map<String, String> ask(String job, String runId, Runnable requireWanted)
      throws GeneralSecurityException, InterruptedException {
    KeyPair keys = Envelope.newKeys();
    var request = new Request(runId, keys.getPublic().getEncoded(), null);
    while (true) {
      requireWanted.run();
      Optional<Envelope> answer = answerTo(request, job);
      if (answer.isPresent()) {
        return Json.fromBytes(answer.get().open(keys.getPrivate()), Values.class).byName();
      }
      Thread.sleep(LOOK_MILLIS);
    }
  }

  /** Publishes the request if it is not there, and takes it away with its answer. */
  private Optional<Envelope> answerTo(Request request, String job) {
    try {
      return documents.transact(
          null,
          transaction -> {
            Document<Request> found = document(job);
            if (found.value() == null
                || !Arrays.equals(found.value().readerKey, request.readerKey)) {
              transaction.put(found, request);
              return Optional.empty();
            }
            Optional<Envelope> answer = Optional.ofNullable(found.value().answer);
            answer.ifPresent(any -> transaction.remove(found));
            return answer;
          });
    } catch (UnavailableException e) {
      return Optional.empty();
    }
  }

  /** Answers the job's open request, if it has one for this run. Returns whether it had. */
  public boolean answer(String job, String runId, Map<String, String> variables)
      throws GeneralSecurityException {
    Request open = document(job).value();
    if (open == null || open.answer != null || !open.runId.equals(runId)) {
      return false;
    }
    Envelope answer = Envelope.to(open.readerKey, Json.toBytes(new Values(variables)));
    return documents.transact(
        null,
        transaction -> {
          Document<Request> found = document(job);
          boolean isOpen =
              found.value() != null && Arrays.equals(found.value().readerKey, open.readerKey);
          if (isOpen) {
            transaction.put(found, new Request(runId, open.readerKey, answer));
          }
          return isOpen;
        });
  }

  private Document<Request> document(String job) {
    String path = ZnodePaths.of(ZnodePaths.LOGS, Names.job(job) + "#variables");
    return documents.read(path, Request.class);
  }
}
