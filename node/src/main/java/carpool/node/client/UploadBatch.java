package carpool.node.client;

import carpool.link.Calls;
import carpool.link.Frames;
import carpool.link.MalformedException;
import carpool.link.Meter;
import carpool.link.RefusedException;
import carpool.link.Transmission;
import carpool.link.UnreachableException;
import carpool.link.WireReader;
import carpool.node.store.Answers;
import carpool.node.store.Gap;
import carpool.node.store.Offer;
import carpool.node.store.Reply;
import carpool.node.store.StoreClient;
import carpool.node.store.StoreOp;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends several blobs, each to the nodes that lack it. A node is offered all of its blobs in one
 * call, and each blob is multicast once. Then the offers are repeated to learn what was missed: a
 * frame that several nodes lack is multicast again, and the rest go by call. Used by one thread.
 */
public record UploadBatch(Calls calls, Frames frames, Meter meter, List<OutgoingBlob> blobs) {
  private static final int MAX_REPEATS = 8;

  /** Enough to send it all again after a restart, and once more after a wrong digest. */
  private static final int MAX_FILLS = 3;

  private static final int FILLS_IN_FLIGHT = 8;

  private record Filling(OutgoingBlob blob, int node, CompletableFuture<byte[]> answer) {}

  /** Blocks until every node that lacked a blob has synced it or failed. */
  public void send() {
    offer(lacking());
    boolean helped = multicast(OutgoingBlob::allFrames);
    for (int repeat = 0; helped && repeat < MAX_REPEATS; repeat++) {
      helped = multicast(OutgoingBlob::sharedFrames);
    }
    for (int fill = 0; fill < MAX_FILLS; fill++) {
      fillByCalls();
      offer(lacking());
    }
    var hopeless = new RefusedException(StoreClient.CORRUPT, "it keeps losing or corrupting bytes");
    blobs.forEach(blob -> blob.lacking().forEach(node -> blob.noteFailure(node, hopeless)));
  }

  /** Returns whether fewer frames are lacking than before. */
  private boolean multicast(Function<OutgoingBlob, Optional<Transmission>> choice) {
    List<Transmission> transmissions =
        blobs.stream().flatMap(b -> choice.apply(b).stream()).toList();
    long before = framesLacking();
    transmissions.stream()
        .map(t -> frames.send(t, meter))
        .toList()
        .forEach(CompletableFuture::join);
    Set<Integer> receivers = new TreeSet<>();
    transmissions.forEach(transmission -> receivers.addAll(transmission.receivers()));
    offer(receivers);
    return framesLacking() < before;
  }

  private void offer(Set<Integer> nodes) {
    Map<Integer, List<OutgoingBlob>> offered = new HashMap<>();
    for (OutgoingBlob blob : blobs) {
      blob.lacking().stream()
          .filter(nodes::contains)
          .forEach(node -> offered.computeIfAbsent(node, n -> new ArrayList<>()).add(blob));
    }
    Map<Integer, CompletableFuture<byte[]>> answers = new HashMap<>();
    offered.forEach((node, its) -> answers.put(node, calls.call(node, request(its), meter)));
    offered.forEach((node, its) -> noteReplies(node, its, answers.get(node)));
  }

  private static byte[] request(List<OutgoingBlob> offered) {
    List<Offer> offers = offered.stream().map(OutgoingBlob::offer).toList();
    return StoreOp.OFFER.request().list(offers, Offer::write).toBytes();
  }

  private static void noteReplies(
      int node, List<OutgoingBlob> offered, CompletableFuture<byte[]> answer) {
    try {
      List<Reply> replies = new WireReader(Answers.await(answer)).list(Reply::read);
      if (replies.size() != offered.size()) {
        throw new MalformedException("the replies do not match the offers");
      }
      for (int i = 0; i < replies.size(); i++) {
        offered.get(i).note(node, replies.get(i));
      }
    } catch (RefusedException | UnreachableException | MalformedException e) {
      offered.forEach(blob -> blob.noteFailure(node, e));
    }
  }

  private void fillByCalls() {
    Queue<Filling> inFlight = new ArrayDeque<>();
    for (OutgoingBlob blob : blobs) {
      Map<Integer, List<Gap>> windows = new HashMap<>();
      blob.lacking().forEach(node -> windows.put(node, blob.windows(node)));
      windows.forEach(
          (node, its) -> {
            for (Gap window : its) {
              if (inFlight.size() == FILLS_IN_FLIGHT) {
                await(inFlight.remove());
              }
              if (blob.framesLacking(node) > 0) {
                inFlight.add(new Filling(blob, node, calls.call(node, blob.fill(window), meter)));
              }
            }
          });
    }
    inFlight.forEach(this::await);
  }

  private void await(Filling filling) {
    int node = filling.node();
    try {
      Answers.await(filling.answer());
    } catch (RefusedException e) {
      filling.blob().noteFailure(node, e);
    } catch (UnreachableException e) {
      // Or each of its other blobs would wait for it in turn.
      blobs.stream().filter(b -> b.framesLacking(node) > 0).forEach(b -> b.noteFailure(node, e));
    }
  }

  private Set<Integer> lacking() {
    Set<Integer> nodes = new TreeSet<>();
    blobs.forEach(blob -> nodes.addAll(blob.lacking()));
    return nodes;
  }

  private long framesLacking() {
    return blobs.stream()
        .mapToLong(b -> b.lacking().stream().mapToLong(b::framesLacking).sum())
        .sum();
  }
}
