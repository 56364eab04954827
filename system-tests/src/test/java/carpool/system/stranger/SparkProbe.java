package carpool.system.stranger;

import static carpool.system.stranger.Wire.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/** Speaks the protocol of Spark's RPC, file and block servers. */
record SparkProbe(InetSocketAddress port, Secret ours, Secret theirs) {
  private static final int RPC_REQUEST = 3;
  private static final int RPC_RESPONSE = 4;
  private static final int TYPE_OFFSET = 8;

  boolean isRecognised() throws Exception {
    return Wire.answer(port, handshake(theirs)).contains("Authentication failed");
  }

  /**
   * @param hasPoolsSecret false for a local Spark, which makes up its own
   */
  void assertRefusesStrangers(boolean hasPoolsSecret) throws Exception {
    for (var message : messages().entrySet()) {
      assertThat(Wire.answer(port, message.getValue(), answer -> !answer.isEmpty()))
          .as("the answer to %s", message.getKey())
          .isEmpty();
      assertThat(Wire.answer(port, bytes(handshake(theirs), message.getValue())))
          .as("the answer to another pool's handshake and %s", message.getKey())
          .matches("(?s)|.*Authentication failed.*")
          .doesNotContain("probe");
    }
    if (hasPoolsSecret) {
      assertAnOverheardHandshakeIsOfNoUse();
    }
  }

  /** It also shows that the probe's handshake is a real one. */
  private void assertAnOverheardHandshakeIsOfNoUse() throws Exception {
    byte[] overheard = handshake(ours);
    for (byte[] next : new byte[][] {messages().get("StreamRequest"), bytes(1L << 32)}) {
      byte[] padded = Arrays.copyOf(next, 40_000);
      try (Socket socket = Wire.connect(port)) {
        String answer = Wire.answer(socket, overheard, SparkProbe::isOneFrame);
        assertThat((int) answer.charAt(TYPE_OFFSET)).isEqualTo(RPC_RESPONSE);
        assertThat(Wire.answer(socket, padded, any -> !any.isEmpty())).isEmpty();
      }
      assertThat(Wire.answer(port, bytes(overheard, padded)))
          .as("the answer to a message that comes with the handshake")
          .matches(answer -> answer.isEmpty() || isOneFrame(answer));
    }
  }

  private static boolean isOneFrame(String answer) {
    return answer.length() > TYPE_OFFSET
        && answer.length() == (answer.charAt(6) << 8 | answer.charAt(7));
  }

  /** One of each type of message, by Spark's name for it. */
  private static Map<String, byte[]> messages() {
    byte[] name = field(bytes("/jars/probe"));
    byte[] body = field(new byte[16]);
    Map<String, byte[]> all = new LinkedHashMap<>();
    all.put("ChunkFetchRequest", frame(0, 1L, 0));
    all.put("ChunkFetchSuccess", frame(1, 1L, 0, body));
    all.put("ChunkFetchFailure", frame(2, 1L, 0, name));
    all.put("RpcRequest", frame(RPC_REQUEST, 1L, body));
    all.put("RpcResponse", frame(RPC_RESPONSE, 1L, body));
    all.put("RpcFailure", frame(5, 1L, name));
    all.put("StreamRequest", frame(6, name));
    all.put("StreamResponse", frame(7, name, 0L));
    all.put("StreamFailure", frame(8, name, name));
    all.put("OneWayMessage", frame(9, body));
    all.put("UploadStream", frame(10, 1L, body, 0L));
    all.put("MergedBlockMetaRequest", frame(11, 1L, name, 0, 0, 0));
    all.put("MergedBlockMetaSuccess", frame(12, 1L, 0));
    all.put("a type that does not exist", frame(-1, body));
    all.put("a SASL handshake", frame(RPC_REQUEST, 1L, field(bytes((byte) 0xEA, name, 0))));
    all.put(
        "a handshake with a huge field",
        frame(RPC_REQUEST, 1L, field(bytes((byte) 0xFB, name, Integer.MAX_VALUE - 8))));
    return all;
  }

  /** A public key, sealed under a key that HKDF makes of the secret. */
  private static byte[] handshake(Secret secret) throws Exception {
    byte[] application = bytes("carpool");
    byte[] salt = new byte[16];
    byte[] publicKey = new byte[32];
    new SecureRandom().nextBytes(salt);
    new SecureRandom().nextBytes(publicKey);
    byte[] context = bytes(application, salt);
    byte[] extracted = Secret.hmac(salt, bytes(secret.deriveHex("spark")));
    byte[] key = Arrays.copyOf(Secret.hmac(extracted, bytes(context, (byte) 1)), 16);
    byte[] sealed = bytes(new byte[12], Secret.seal(key, context, publicKey));
    byte[] challenge = bytes((byte) 0xFB, field(application), field(salt), field(sealed));
    return frame(RPC_REQUEST, 1L, field(challenge));
  }

  static byte[] frame(int type, Object... parts) {
    byte[] rest = bytes(parts);
    return bytes(9L + rest.length, (byte) type, rest);
  }

  static byte[] field(byte[] value) {
    return bytes(value.length, value);
  }
}
