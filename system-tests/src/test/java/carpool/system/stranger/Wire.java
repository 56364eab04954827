package carpool.system.stranger;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Predicate;

/** Raw bytes, to and from a TCP port. */
final class Wire {
  /** Longer than any server waits for a peer to authenticate. */
  static final int PATIENCE_MILLIS = 60_000;

  private Wire() {}

  /** Joins bytes, ASCII strings, and big-endian ints and longs. */
  static byte[] bytes(Object... parts) {
    var out = new ByteArrayOutputStream();
    for (Object part : parts) {
      if (part instanceof byte[] bytes) {
        out.writeBytes(bytes);
      } else if (part instanceof Byte value) {
        out.write(value);
      } else if (part instanceof Integer value) {
        out.writeBytes(ByteBuffer.allocate(4).putInt(value).array());
      } else if (part instanceof Long value) {
        out.writeBytes(ByteBuffer.allocate(8).putLong(value).array());
      } else {
        out.writeBytes(((String) part).getBytes(StandardCharsets.ISO_8859_1));
      }
    }
    return out.toByteArray();
  }

  static Socket connect(InetSocketAddress port) throws IOException {
    var socket = new Socket(port.getAddress(), port.getPort());
    socket.setSoTimeout(PATIENCE_MILLIS);
    return socket;
  }

  /** All that the server says before it hangs up, a character for each byte. */
  static String answer(InetSocketAddress port, byte[] request) throws IOException {
    return answer(port, request, soFar -> false);
  }

  static String answer(InetSocketAddress port, byte[] request, Predicate<String> isEnough)
      throws IOException {
    try (Socket socket = connect(port)) {
      return answer(socket, request, isEnough);
    }
  }

  static String answer(Socket socket, byte[] request, Predicate<String> isEnough)
      throws IOException {
    String answer = "";
    try {
      socket.getOutputStream().write(request);
      byte[] buffer = new byte[8192];
      for (int n; !isEnough.test(answer) && (n = socket.getInputStream().read(buffer)) >= 0; ) {
        answer += new String(buffer, 0, n, StandardCharsets.ISO_8859_1);
      }
    } catch (SocketException reset) {
      // That is one way to hang up.
    }
    return answer;
  }

  /** Sends the start and then one endless line, and returns how many MB the server let through. */
  static int megabytesTaken(InetSocketAddress port, byte[] start, int atMost) throws IOException {
    byte[] megabyte = new byte[1 << 20];
    Arrays.fill(megabyte, (byte) 'x');
    int taken = 0;
    try (Socket socket = connect(port)) {
      try {
        socket.getOutputStream().write(start);
        for (; taken < atMost; taken++) {
          socket.getOutputStream().write(megabyte);
        }
      } catch (SocketException hungUp) {
        // As it should have.
      }
    }
    return taken;
  }
}
