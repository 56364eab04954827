package carpool.node.program;

import carpool.node.program.ProgramCall.Commit;
import carpool.node.program.ProgramCall.Ending;
import carpool.node.program.ProgramCall.Errors;
import carpool.node.program.ProgramCall.Listed;
import carpool.node.program.ProgramCall.News;
import carpool.node.program.ProgramCall.Poll;
import carpool.node.program.ProgramCall.Write;
import carpool.node.program.SliceStore.Slice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * All that a driver needs to take one process over: the requests that have no reply, the records
 * that earlier drivers have left, the end of its standard error, and how it has ended. It opens no
 * message. A reply and its records take effect together, so the records say exactly what the
 * program has been told. Thread-safe.
 */
final class Mailbox {
  private static final int MAX_LISTED = 1000;
  private static final int ERROR_TAIL_CHARS = 32 << 10;

  /** Beyond this the program waits for its driver, as it would for a full pipe. */
  private static final int MAX_UNREAD_ERROR_CHARS = 256 << 10;

  private static final class Message {
    final long request;
    final List<Slice> slices;
    boolean isBegun;

    Message(long request, List<Slice> slices) {
      this.request = request;
      this.slices = slices;
    }
  }

  /** These two are by sequence number. */
  private final NavigableMap<Long, Message> requests = new TreeMap<>();

  private final NavigableMap<Long, Message> records = new TreeMap<>();
  private final Map<Long, Long> sequenceByRequest = new HashMap<>();
  private final Map<String, Long> sequenceByKey = new HashMap<>();

  /** By request and key, what the driver has written and not yet committed. */
  private final Map<Long, Map<String, List<Slice>>> written = new HashMap<>();

  private final StringBuilder errors = new StringBuilder();
  private long errorsStart;
  private long errorsRead;
  private long errorsLogged;

  private long lastSequence;
  private long epoch = -1;
  private Ending ending;
  private boolean isClosed;
  private CompletableFuture<Void> nextChange = new CompletableFuture<>();

  synchronized void addRequest(long number, List<Slice> slices) {
    if (isClosed) {
      delete(slices);
      return;
    }
    requests.put(++lastSequence, new Message(number, slices));
    sequenceByRequest.put(number, lastSequence);
    changed();
  }

  synchronized void addErrors(String text) {
    errors.append(text);
    changed();
  }

  synchronized void awaitRoomForErrors() throws InterruptedException {
    while (!isClosed && errorsStart + errors.length() - errorsRead > MAX_UNREAD_ERROR_CHARS) {
      wait();
    }
  }

  synchronized void end(Ending how) {
    ending = how;
    changed();
  }

  /** Whatever an earlier driver had not committed is void. */
  synchronized void serve(long driversEpoch) {
    if (driversEpoch > epoch) {
      epoch = driversEpoch;
      deleteUncommitted();
    }
  }

  /** Completes when there is news for that poll. */
  synchronized CompletableFuture<Void> awaitNews(Poll poll) {
    errorsRead = Math.max(errorsRead, poll.errorsRead());
    errorsLogged = Math.max(errorsLogged, poll.errorsLogged());
    long needless = Math.min(errorsRead - errorsStart, errors.length() - ERROR_TAIL_CHARS);
    if (needless > 0) {
      errors.delete(0, (int) needless);
      errorsStart += needless;
    }
    notifyAll();
    News news = news(poll);
    boolean isNone =
        news.requests().isEmpty() && news.errors().text().isEmpty() && news.ending() == null;
    return isNone ? nextChange.copy() : CompletableFuture.completedFuture(null);
  }

  synchronized News news(Poll poll) {
    long start = Math.max(errorsStart, poll.errorsRead());
    List<Listed> listed = list(requests, poll.after());
    return new News(
        listed,
        new Errors(start, errors.substring((int) (start - errorsStart)), errorsLogged),
        listed.size() < MAX_LISTED ? ending : null);
  }

  synchronized List<Listed> listRecords(long after) {
    return list(records, after);
  }

  synchronized Slice slice(long sequence, int index) {
    return requests.getOrDefault(sequence, records.get(sequence)).slices.get(index);
  }

  synchronized void write(Write write, Slice slice) {
    if (isClosed || write.request() > 0 && !sequenceByRequest.containsKey(write.request())) {
      slice.delete();
      return;
    }
    List<Slice> slices =
        written
            .computeIfAbsent(write.request(), request -> new LinkedHashMap<>())
            .computeIfAbsent(write.key(), key -> new ArrayList<>());
    if (write.slice() == slices.size()) {
      slices.add(slice);
    } else {
      slice.delete(); // The call was repeated.
    }
  }

  /**
   * @param keepsRecords false if the try that they belong to is over
   * @return the reply, unless the call was repeated. The caller must delete it.
   */
  synchronized Optional<List<Slice>> commit(Commit commit, boolean keepsRecords) {
    Map<String, List<Slice>> messages = written.remove(commit.request());
    if (messages == null && commit.request() > 0) {
      return Optional.empty();
    }
    messages = messages == null ? new HashMap<>() : messages;
    Optional<List<Slice>> reply = Optional.ofNullable(messages.remove(ProgramCall.REPLY));
    Long sequence = sequenceByRequest.remove(commit.request());
    if (sequence != null) {
      List<Slice> request = requests.remove(sequence).slices;
      if (commit.keepAs() != null && keepsRecords) {
        keep(commit.keepAs(), request);
      } else {
        delete(request);
      }
    }
    if (keepsRecords) {
      messages.forEach(this::keep);
      commit.dropped().forEach(this::drop);
    } else {
      messages.values().forEach(Mailbox::delete);
    }
    return reply;
  }

  synchronized void markBegun(long request) {
    Long sequence = sequenceByRequest.get(request);
    if (sequence != null) {
      requests.get(sequence).isBegun = true;
    }
  }

  /** The next try must learn nothing of this one. */
  synchronized void forgetTry() {
    List.copyOf(sequenceByKey.keySet()).forEach(this::drop);
    int read = (int) Math.max(0, errorsRead - errorsStart);
    errors.delete(0, read);
    errorsStart += read;
  }

  synchronized void close() {
    isClosed = true;
    forgetTry();
    deleteUncommitted();
    requests.values().forEach(request -> delete(request.slices));
    requests.clear();
    sequenceByRequest.clear();
    notifyAll();
  }

  private void keep(String key, List<Slice> slices) {
    drop(key);
    records.put(++lastSequence, new Message(0, slices));
    sequenceByKey.put(key, lastSequence);
  }

  private void drop(String key) {
    Long sequence = sequenceByKey.remove(key);
    if (sequence != null) {
      delete(records.remove(sequence).slices);
    }
  }

  private void deleteUncommitted() {
    written.values().forEach(messages -> messages.values().forEach(Mailbox::delete));
    written.clear();
  }

  private void changed() {
    CompletableFuture<Void> waiting = nextChange;
    nextChange = new CompletableFuture<>();
    waiting.complete(null);
  }

  private static List<Listed> list(NavigableMap<Long, Message> messages, long after) {
    return messages.tailMap(after, false).entrySet().stream()
        .limit(MAX_LISTED)
        .map(
            entry -> {
              Message it = entry.getValue();
              return new Listed(entry.getKey(), it.request, it.slices.size(), it.isBegun);
            })
        .toList();
  }

  static void delete(List<Slice> slices) {
    slices.forEach(Slice::delete);
  }
}
