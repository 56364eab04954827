package carpool.node.daemon;

import carpool.link.CallHandler;
import carpool.link.FrameHandler;
import carpool.link.RefusedException;
import carpool.node.store.StoreClient;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Passes each request and frame, whole, to the service that its first byte names. */
public final class Services implements CallHandler, FrameHandler {
  private final Map<Integer, CallHandler> callHandlers = new ConcurrentHashMap<>();
  private final Map<Integer, FrameHandler> frameHandlers = new ConcurrentHashMap<>();

  private final CallHandler others;

  public Services() {
    this(
        request ->
            CompletableFuture.failedFuture(
                new RefusedException(StoreClient.BAD_REQUEST, "no such service")));
  }

  /**
   * @param others gets the calls for any service that is not added here
   */
  Services(CallHandler others) {
    this.others = others;
  }

  public <S extends CallHandler & FrameHandler> void add(int firstByte, S service) {
    callHandlers.put(firstByte, service);
    frameHandlers.put(firstByte, service);
  }

  void addForCalls(int firstByte, CallHandler service) {
    callHandlers.put(firstByte, service);
  }

  @Override
  public CompletableFuture<byte[]> handle(byte[] request) {
    return callHandlers.getOrDefault(firstByte(request), others).handle(request);
  }

  @Override
  public void onFrame(byte[] payload) {
    FrameHandler service = frameHandlers.get(firstByte(payload));
    if (service != null) {
      service.onFrame(payload);
    }
  }

  private static int firstByte(byte[] message) {
    return message.length == 0 ? -1 : message[0] & 0xFF;
  }
}
