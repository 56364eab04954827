package carpool.system.stranger;

import static carpool.system.stranger.Wire.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Meanwhile;
import carpool.system.harness.Unchecked;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/** Finds each socket that a pool listens on, tells its protocol, and tries it as a stranger. */
public final class Survey {
  /** The protocols that a pool may speak. A socket that speaks none of them is a failure. */
  public enum Kind {
    MUTUAL_TLS,
    SPARK,
    HTTP,
    GRPC,
    PYTHON_GATEWAY,
    FRAMES,
    PRIVATE_UNIX
  }

  private static final long REST_NANOS = 100_000_000;
  private static final int FLOOD_MB = 300;

  /** More than the kernel's buffers hold. */
  private static final int MAX_TAKEN_MB = 64;

  private static final Set<String> POOL_SPARK = Set.of("DriverMain", "ExecutorMain");
  private static final Set<String> FRAME_SENDERS =
      Set.of("Daemon", "DriverMain", "Main", "LoadMain", "ApplicationMain");

  private final Path poolDir;
  private final JsonNode spec;
  private final Secret ours;
  private final Secret theirs;
  private final Set<ListeningSocket> seen = new HashSet<>();
  private final Map<ListeningSocket, Kind> safe = new ConcurrentHashMap<>();
  private final List<String> failures = new CopyOnWriteArrayList<>();

  public Survey(Path poolDir, Path otherPoolDir) {
    this.poolDir = poolDir;
    spec = Unchecked.call(() -> new ObjectMapper().readTree(poolDir.resolve("pool.json").toFile()));
    ours = new Secret(poolDir.resolve("secret"));
    theirs = new Secret(otherPoolDir.resolve("secret"));
  }

  public List<ListeningSocket> listening() {
    return ListeningSocket.ofPool(poolDir);
  }

  /** Tries each socket that it has not seen before. */
  public void tryNewSockets() {
    List<Thread> probes =
        listening().stream()
            .filter(seen::add)
            .map(socket -> new Thread(() -> record(socket)))
            .toList();
    probes.forEach(Thread::start);
    for (Thread probe : probes) {
      Unchecked.call(
          () -> {
            probe.join();
            return null;
          });
    }
    // Listing the sockets is not free, and the caller does it again and again.
    LockSupport.parkNanos(REST_NANOS);
  }

  /** The sockets that refused all that was tried. */
  public Map<ListeningSocket, Kind> safe() {
    return safe;
  }

  public List<String> failures() {
    return failures;
  }

  private void record(ListeningSocket socket) {
    try {
      safe.put(socket, examine(socket));
    } catch (Exception | AssertionError failure) {
      failures.add(socket + ": " + failure);
    }
  }

  private Kind examine(ListeningSocket socket) throws Exception {
    return switch (socket.family()) {
      case "tcp" -> examineTcp(socket);
      case "udp" -> examineUdp(socket);
      case "u_str" -> examineUnix(socket);
      default -> throw new AssertionError("no probe knows this family of socket");
    };
  }

  private Kind examineTcp(ListeningSocket socket) throws Exception {
    InetSocketAddress port = socket.address();
    assertThat(socket.isOnAllAddresses()).as("it listens on all addresses").isFalse();
    assertThat(port.getAddress().isLoopbackAddress()).as("it listens on this host only").isTrue();
    Kind kind = tryItsProtocol(socket);
    assertRefusesHugeMessages(port);
    return kind;
  }

  /** Sends a huge frame of Spark's, and an endless line of Py4J's. */
  public static void assertRefusesHugeMessages(InetSocketAddress port) {
    for (byte[] start : List.of(bytes((long) FLOOD_MB << 20, (byte) 3), bytes("A\n"))) {
      assertThat(Unchecked.call(() -> Wire.megabytesTaken(port, start, FLOOD_MB)))
          .as("MB that it took from a stranger")
          .isLessThan(MAX_TAKEN_MB);
    }
  }

  private Kind tryItsProtocol(ListeningSocket socket) throws Exception {
    InetSocketAddress port = socket.address();
    var http = new HttpProbe(port, theirs);
    if (http.isRecognised()) {
      http.assertRefusesStrangers();
      return Kind.HTTP;
    }
    var grpc = new GrpcProbe(port, ours, theirs);
    if (grpc.isRecognised()) {
      grpc.assertRefusesStrangers();
      return Kind.GRPC;
    }
    var spark = new SparkProbe(port, ours, theirs);
    if (spark.isRecognised()) {
      spark.assertRefusesStrangers(POOL_SPARK.contains(socket.process()));
      return Kind.SPARK;
    }
    var tls = new TlsProbe(port, ours, theirs);
    if (tls.isRecognised()) {
      tls.assertRefusesStrangers();
      return Kind.MUTUAL_TLS;
    }
    // The gateway says nothing to strangers, so it is known by what its script is told.
    assertThat(socket.isKnownToChildAs("PYSPARK_GATEWAY_PORT=" + port.getPort()))
        .as("a probe knows its protocol")
        .isTrue();
    assertGatewayRefusesStrangers(port);
    return Kind.PYTHON_GATEWAY;
  }

  /** Each of Py4J's commands starts with a letter. */
  private void assertGatewayRefusesStrangers(InetSocketAddress port) throws Exception {
    String call = "\nz:java.lang.System\ngetProperty\ns" + "x".repeat(100) + "\ne\n";
    for (char command : "acdhijlmprsSzb".toCharArray()) {
      for (String greeting : List.of("", "A\n\n", "A\n" + theirs.deriveHex("spark") + "\n")) {
        assertThat(Wire.answer(port, bytes(greeting + command + call))).isEmpty();
      }
    }
  }

  private Kind examineUdp(ListeningSocket socket) throws Exception {
    InetSocketAddress port = socket.address();
    boolean isGroups = port.getPort() == spec.required("multicastPort").asInt();
    boolean isNodes = port.getPort() == spec.required("nodes").get(0).required("port").asInt();
    assertThat(isGroups || isNodes || FRAME_SENDERS.contains(socket.process()))
        .as("it is one of the sockets for frames")
        .isTrue();
    var frames = new FrameProbe(port, spec.required("nodes").size());
    if (isNodes) {
      Meanwhile.await("an answer to a member", () -> Unchecked.call(() -> frames.isAnswered(ours)));
    }
    assertThat(frames.isAnswered(theirs)).as("it answers a stranger").isFalse();
    return Kind.FRAMES;
  }

  /** Other users cannot connect to a socket in a folder that they cannot enter. */
  private Kind examineUnix(ListeningSocket socket) throws Exception {
    assertThat(socket.local()).as("its path").startsWith("/");
    Path folder = Path.of(socket.local()).getParent();
    try {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder)))
          .isEqualTo("rwx------");
      assertThat(Files.getOwner(folder)).isEqualTo(Files.getOwner(poolDir));
    } catch (NoSuchFileException e) {
      assertThat(listening()).as("the sockets, once its folder has gone").doesNotContain(socket);
    }
    return Kind.PRIVATE_UNIX;
  }
}
