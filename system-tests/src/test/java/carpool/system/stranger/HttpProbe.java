package carpool.system.stranger;

import static carpool.system.stranger.Wire.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;

/** Tries the dashboard, and the Spark UI that a driver opens for it. */
record HttpProbe(InetSocketAddress port, Secret theirs) {
  private static final List<String> METHODS =
      List.of("GET", "HEAD", "POST", "PUT", "DELETE", "OPTIONS", "PATCH", "TRACE");
  private static final List<String> PATHS =
      List.of(
          "/",
          "/metrics",
          "/metrics/",
          "/snapshot.json",
          "/spark/0/jobs/",
          "/jobs/",
          "/jobs/job/kill/",
          "/environment/",
          "/static/webui.css",
          "/api/v1/applications");

  /** Its request is long enough for a server of any other protocol to hang up at once. */
  boolean isRecognised() throws IOException {
    return answer("GET", "/", "User-Agent: " + "x".repeat(100)).startsWith("HTTP/1.");
  }

  void assertRefusesStrangers() throws Exception {
    String token = theirs.deriveHex("dashboard").substring(0, 32);
    List<String> credentials =
        List.of("Accept: */*", "Authorization: Bearer " + token, "X-Carpool-Key: " + token);
    for (String method : METHODS) {
      for (String path : PATHS) {
        for (String header : credentials) {
          // Jetty adds a missing last slash before it asks who is calling.
          assertThat(answer(method, path + "?token=" + token, header))
              .as("the answer to %s %s", method, path)
              .matches("(?s)HTTP/1.. (401 .*|302 .*Location: http://[^/]*" + path + "/\\?.*)");
        }
      }
    }
  }

  private String answer(String method, String path, String header) throws IOException {
    return Wire.answer(port, bytes("%s %s HTTP/1.0\r\n%s\r\n\r\n".formatted(method, path, header)));
  }
}
