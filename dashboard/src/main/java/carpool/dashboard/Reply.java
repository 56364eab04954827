package carpool.dashboard;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;

/**
 * The answer to a browser's request.
 *
 * @param headers by their names in lower case
 */
public record Reply(int status, Map<String, String> headers, byte[] body) {
  static Reply of(int status, String contentType, String body) {
    return new Reply(
        status,
        Map.of("content-type", contentType + "; charset=utf-8"),
        body.getBytes(StandardCharsets.UTF_8));
  }

  static Reply text(int status, String message) {
    return of(status, "text/plain", message + "\n");
  }

  static Reply redirect(String location) {
    return new Reply(303, Map.of("location", location), new byte[0]);
  }

  Reply with(String header, String value) {
    Map<String, String> more = new TreeMap<>(headers);
    more.put(header, value);
    return new Reply(status, more, body);
  }
}
