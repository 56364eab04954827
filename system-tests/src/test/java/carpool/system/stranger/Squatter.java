package carpool.system.stranger;

import static carpool.system.stranger.Wire.bytes;

import carpool.system.harness.Meanwhile;
import carpool.system.harness.Unchecked;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * A stranger who listens on the ports of a process that has died. Whoever dials one is at once sent
 * a Java object, in each kind of Spark's messages that is deserialised.
 */
public final class Squatter implements AutoCloseable {
  /** The class of that object. No process has any other reason to load it. */
  public static final String CANARY = "java.awt.geom.Point2D$Float";

  private static final int TLS_HANDSHAKE = 22;

  private final List<ServerSocket> ports = new ArrayList<>();
  private final List<byte[]> heard = new CopyOnWriteArrayList<>();

  public Squatter(Collection<InetSocketAddress> addresses) {
    byte[] body = bytes((byte) 0, (byte) 0, (byte) 0, (byte) 6, "nobody", canary());
    byte[] oneWay = SparkProbe.frame(9, SparkProbe.field(body));
    byte[] messages = bytes(oneWay, SparkProbe.frame(3, 1L, SparkProbe.field(body)));
    for (InetSocketAddress address : addresses) {
      Meanwhile.await(address + " to be free", () -> tryToListen(address));
      ServerSocket port = ports.get(ports.size() - 1);
      inBackground(() -> serve(port, messages));
    }
  }

  /** What callers sent before they hung up, if it was neither TLS nor just Spark's challenge. */
  public List<byte[]> answers() {
    return heard.stream()
        .filter(sent -> sent.length > 0 && sent[0] != TLS_HANDSHAKE && !isOneRequest(sent))
        .toList();
  }

  /** The calls that have ended. */
  public int calls() {
    return heard.size();
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket port : ports) {
      port.close();
    }
  }

  private static boolean isOneRequest(byte[] sent) {
    return sent.length > 8 && ByteBuffer.wrap(sent).getLong() == sent.length && sent[8] == 3;
  }

  private boolean tryToListen(InetSocketAddress address) {
    try {
      return ports.add(new ServerSocket(address.getPort(), 50, address.getAddress()));
    } catch (IOException taken) {
      return false;
    }
  }

  private void serve(ServerSocket port, byte[] messages) {
    try {
      while (true) {
        Socket caller = port.accept();
        inBackground(() -> greet(caller, messages));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void greet(Socket caller, byte[] messages) {
    var sent = new ByteArrayOutputStream();
    try (caller) {
      caller.setSoTimeout(10_000);
      caller.getOutputStream().write(messages);
      caller.getInputStream().transferTo(sent);
    } catch (IOException ended) {
      // What came until then counts.
    }
    heard.add(sent.toByteArray());
  }

  private static byte[] canary() {
    var bytes = new ByteArrayOutputStream();
    return Unchecked.call(
        () -> {
          try (var out = new ObjectOutputStream(bytes)) {
            out.writeObject(new java.awt.geom.Point2D.Float());
          }
          return bytes.toByteArray();
        });
  }

  private static void inBackground(Runnable work) {
    var thread = new Thread(work, "squatter");
    thread.setDaemon(true);
    thread.start();
  }
}
