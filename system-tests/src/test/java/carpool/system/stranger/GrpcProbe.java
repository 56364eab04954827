package carpool.system.stranger;

import static carpool.system.stranger.Wire.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Tries a Spark Connect address, in HTTP/2 without compression. */
record GrpcProbe(InetSocketAddress port, Secret ours, Secret theirs) {
  static final String PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
  private static final int DATA = 0;
  private static final int HEADERS = 1;
  private static final int SETTINGS = 4;
  private static final int END_STREAM = 1;
  private static final int END_HEADERS = 4;
  private static final List<String> METHODS =
      Stream.concat(
              Stream.of(
                      "AddArtifacts",
                      "AnalyzePlan",
                      "ArtifactStatus",
                      "CloneSession",
                      "Config",
                      "ExecutePlan",
                      "FetchErrorDetails",
                      "Interrupt",
                      "ReattachExecute",
                      "ReleaseExecute",
                      "ReleaseSession")
                  .map("/spark.connect.SparkConnectService/"::concat),
              Stream.of("/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo"))
          .toList();

  /** An HTTP/2 server starts with its settings. */
  boolean isRecognised() throws IOException {
    String answer = Wire.answer(port, call(METHODS.get(0), "accept", "*"), a -> a.length() > 3);
    return answer.length() > 3 && answer.startsWith("\0") && answer.charAt(3) == SETTINGS;
  }

  void assertRefusesStrangers() throws Exception {
    // Earlier versions printed a token that was derived from the secret. It must open nothing.
    List<String> tokens =
        List.of("", theirs.deriveHex("spark connect"), ours.deriveHex("spark connect"));
    for (String method : METHODS) {
      assertRefused(method, "accept", "*");
      for (String token : tokens) {
        assertRefused(method, "carpool_token", token);
        assertRefused(method, "authorization", "Bearer " + token);
      }
    }
  }

  private void assertRefused(String method, String header, String value) throws IOException {
    String answer =
        Wire.answer(port, call(method, header, value), a -> a.matches("(?s).*grpc-status...+"));
    assertThat(answer).as("the answer to " + method).contains("grpc-status\2" + "16");
  }

  private static byte[] call(String method, String header, String value) {
    byte[] headers =
        bytes(
            header(":method", "POST"),
            header(":scheme", "http"),
            header(":authority", "probe"),
            header(":path", method),
            header("content-type", "application/grpc"),
            header("te", "trailers"),
            header(header, value));
    return bytes(
        PREFACE,
        frame(SETTINGS, 0, 0, bytes()),
        frame(HEADERS, END_HEADERS, 1, headers),
        frame(DATA, END_STREAM, 1, new byte[5]));
  }

  private static byte[] header(String name, String value) {
    return bytes((byte) 0, (byte) name.length(), name, (byte) value.length(), value);
  }

  private static byte[] frame(int type, int flags, int stream, byte[] payload) {
    byte[] length = Arrays.copyOfRange(bytes(payload.length), 1, 4);
    return bytes(length, (byte) type, (byte) flags, stream, payload);
  }
}
