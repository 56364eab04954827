package carpool.node.process;

import carpool.link.MalformedException;
import carpool.metadata.common.Json;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;

/**
 * What a driver wants of the executors that a daemon runs for programs. It names them all, so
 * orders may be lost or repeated. The daemon answers at once with a {@link Report}, which may not
 * show their effect yet. It kills and forgets any executor that is not named.
 *
 * @param epoch of the driver. A daemon obeys only its pod's latest.
 * @param number rises with each message of that driver, since calls may overtake each other
 * @param orders by the executor's id, which the driver uses for one launch only
 */
public record ExecutorOrders(long epoch, long number, Map<String, Order> orders) {
  public static final int SERVICE = 15;

  public enum Order {
    START,
    /** It was started. A daemon that does not know it has been restarted, and reports it lost. */
    KEEP,
    /** With SIGTERM, so that its shutdown hooks run. */
    STOP
  }

  public enum State {
    /** Also while the commands that it has left are being ended. */
    RUNNING,
    /** It has ended on the order to stop, after all its shutdown hooks. */
    STOPPED,
    /** It has ended in any other way. */
    LOST
  }

  /**
   * @param killedCommands how many processes it left behind that did not end by themselves
   */
  public record Status(State state, int killedCommands) {}

  /**
   * @param executors by their ids
   * @param daemon is another number once the daemon has been restarted
   */
  public record Report(Map<String, Status> executors, long daemon) {}

  public ExecutorOrders {
    orders = Map.copyOf(orders);
    // An id becomes the name of a folder.
    if (!orders.keySet().stream().allMatch(id -> id.matches("[0-9]{1,10}"))) {
      throw new MalformedException("an executor's id must be a number");
    }
  }

  public byte[] encode() {
    byte[] json = Json.toBytes(this);
    return ByteBuffer.allocate(1 + json.length).put((byte) SERVICE).put(json).array();
  }

  /**
   * @throws MalformedException if the bytes are no such message
   */
  public static ExecutorOrders decode(byte[] request) {
    if (request.length == 0 || request[0] != SERVICE) {
      throw new MalformedException("not an order for executors");
    }
    return Json.fromBytes(Arrays.copyOfRange(request, 1, request.length), ExecutorOrders.class);
  }
}
